// A host dies with a write that it has answered on a promise, and then its records are damaged.
#include <gmock/gmock.h>

#include "image/image.h"
#include "map/snapshots.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

using testing::IsEmpty;

class OpenPromise : public testing::Test, public Scene {
 protected:
  OpenPromise() {
    must(unmount(1));
    handle = create(0, root_directory, "disk");
    file = handle->image().id();
    const Bytes older(pattern(file, 0).size());
    const iovec from = as_iovec(older);
    must(run(handle->truncate(block_bytes)));
    must(run(handle->write(0, {&from, 1})));
    Content& content = *handle->image().content();
    must(run(take_snapshots({&content}, "s", {})));
    write(*handle, 0);
    promised = first_sector(content.map()->loaded_versions({}).front().entry.block());
    EXPECT_FALSE(handle->image().context().journal.is_written(content.map()->last_record()));
    crash(0);
    std::ignore = run(handle->close());
  }

  std::unique_ptr<Handle> handle;
  FileId file;
  Sector promised;
};

TEST_F(OpenPromise, IsNoFinding) { EXPECT_THAT(check().findings, IsEmpty()); }

TEST_F(OpenPromise, IsKeptByARepair) {
  garble(geometry().slot({0}));
  must(repair());
  EXPECT_THAT(check().findings, IsEmpty());
  must(mount(1));
  EXPECT_TRUE(has_data(1, "/disk", 0));
}

TEST_F(OpenPromise, IsNotKeptByARepairIfItsDataIsTorn) {
  garble(promised);
  must(repair());
  must(mount(1));
  EXPECT_FALSE(has_data(1, "/disk", 0));
}

TEST_F(OpenPromise, IsKeptByAReplayThatFindsTheLeaseDestroyed) {
  garble(geometry().lease(file.index));
  must(mount(1));
  run_for(2min);
  must(unmount(1));
  must(repair());
  must(mount(1));
  EXPECT_TRUE(has_data(1, "/disk", 0));
}

TEST_F(OpenPromise, SetsItsFileAsideIfARepairCannotReadIt) {
  array().inject({san::Effect::medium_error, {.sectors = san::SectorRange{promised.value, 1}}});
  must(repair());
  must(mount(1));
  EXPECT_TRUE(failed_with(find(1, "/disk"), Code::not_found));
  EXPECT_TRUE(has_all_data(1, "/a.raw"));
}

}  // namespace
}  // namespace atsfs::check
