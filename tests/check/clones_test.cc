// `check` and its repair, where /a.raw@base has the clone /middle, and that has the clone /last.
#include "volume/clones.h"

#include <gmock/gmock.h>

#include "tests/check/scene.h"
#include "volume/snapshots.h"

namespace atsfs::check {
namespace {

using testing::Contains;
using testing::IsEmpty;

class ClonesOnDisk : public testing::Test, public Scene {
 protected:
  FileId clone(FileId image, std::string name) {
    Snapshots& snapshots = volume(0).snapshots();
    must(run(snapshots.create({image}, "base")));
    return must(run(snapshots.clone({image, "base", root_directory, std::move(name), {0644}})));
  }
  void delete_the_templates() {
    for (const FileId file : {a, middle}) must(run(volume(0).snapshots().remove(file, "base")));
    for (const char* name : {"a.raw", "middle"}) must(run(volume(0).unlink(root_directory, name)));
    run_for(1min);
  }
  void expect_a_clean_repair() {
    must(repair());
    EXPECT_THAT(check().findings, IsEmpty());
    must(repair());  // which has only a new shelter's root page to see to
    EXPECT_THAT(plan, testing::Each(testing::ContainsRegex("/lost.found( |$)")));
    must(mount(0));
    run_for(11min);  // beyond a routine sweep
    EXPECT_THAT(check().findings, IsEmpty());
  }
  // It is written to as well, whatever it has.
  bool has_the_templates_data(FileId file) {
    const auto handle = must(run(volume(0).open(file)));
    write(*handle, 2);
    const bool has_all = std::ranges::all_of(written, [&](uint32_t mebibyte) {
      Bytes bytes(sector_bytes);
      const iovec buffer = as_iovec(bytes);
      must(run(handle->read(mebibyte * MiB, {&buffer, 1})));
      return bytes == pattern(a, mebibyte) &&
             run(handle->seek_data(mebibyte * MiB)) == mebibyte * MiB;
    });
    must(run(handle->close()));
    return has_all;
  }
  PageAddress table_of(FileId file) {
    return peek<RootPage>(root_of(file).copies[0]).table_address();
  }

  const FileId middle = clone(a, "middle"), last = clone(middle, "last");
};

TEST_F(ClonesOnDisk, DeletedTemplatesAreNoOrphans) {
  const BlockTotals before = check().blocks;
  delete_the_templates();
  unmount_all();
  const Report report = check();
  EXPECT_THAT(report.findings, IsEmpty());
  EXPECT_EQ(report.kept_origins, 2);
  EXPECT_EQ(report.orphans + report.blocks.being_freed, 0);
  EXPECT_EQ(report.blocks.in_files, before.in_files);
  must(repair());
  EXPECT_THAT(plan, IsEmpty());
}

TEST_F(ClonesOnDisk, ALeaseThatLacksTheOriginGetsItBack) {
  delete_the_templates();
  unmount_all();
  edit<LeaseRecord>(geometry().lease(last.index), [](LeaseRecord& lease) { lease.origin = {}; });
  EXPECT_THAT(problems(), Contains(Problem::bad_origin));
  expect_a_clean_repair();
  EXPECT_TRUE(find(0, "/last") && has_the_templates_data(last));
}

TEST_F(ClonesOnDisk, AnOriginThatIsNotMarkedGetsItsMarkBack) {
  unmount_all();
  edit<SnapshotTable>(table_of(a), [](SnapshotTable& table) { table.snapshots[0].state = {}; });
  EXPECT_THAT(problems(), Contains(Problem::bad_origin));
  expect_a_clean_repair();
  EXPECT_TRUE(find(0, "/last") && has_the_templates_data(last));
}

TEST_F(ClonesOnDisk, ACircleOfOriginsIsCut) {
  unmount_all();
  const CloneOrigin circle = peek<RootPage>(root_of(last).copies[0]).origin;
  edit<RootPage>(root_of(a), [&](RootPage& root) { root.origin = circle; });
  EXPECT_THAT(problems(), Contains(Problem::bad_origin));
  expect_a_clean_repair();
  EXPECT_FALSE(find(0, "/last"));
}

enum class Lost { lease, inode, both, root, table, regions };

// What is lost; of the template, the middle or the last; and whether the first two are deleted.
class LostRecordOfAChain : public ClonesOnDisk,
                           public testing::WithParamInterface<std::tuple<Lost, int, bool>> {};

TEST_P(LostRecordOfAChain, CostsTheLastCloneItsNameBeforeAnyOfItsData) {
  const auto [lost, link, are_deleted] = GetParam();
  const FileId file = std::array{a, middle, last}[link];
  must(run(volume(0).snapshots().create({last}, "base")));
  if (are_deleted) delete_the_templates();
  unmount_all();
  if (lost == Lost::lease || lost == Lost::both) garble(geometry().lease(file.index));
  if (lost == Lost::inode || lost == Lost::both) garble(geometry().inode(file.index));
  if (lost == Lost::root) garble(root_of(file));
  if (lost == Lost::table) garble(table_of(file));
  if (lost == Lost::regions) garble(geometry().region_table, geometry().regions);
  expect_a_clean_repair();
  const bool has_its_inode = file != last || (lost != Lost::inode && lost != Lost::both);
  EXPECT_EQ(find(0, "/last").has_value(),
            has_its_inode && lost != Lost::root && lost != Lost::table);
  EXPECT_EQ(has_the_templates_data(last), lost != Lost::root || file == last);
}

INSTANTIATE_TEST_SUITE_P(Each, LostRecordOfAChain,
                         testing::Combine(testing::Values(Lost::lease, Lost::inode, Lost::both,
                                                          Lost::root, Lost::table, Lost::regions),
                                          testing::Range(0, 3), testing::Bool()));

}  // namespace
}  // namespace atsfs::check
