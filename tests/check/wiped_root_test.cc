// Zeros over both copies of a root page are damage, however the page came to be written.
#include <gmock/gmock.h>

#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

void expect_refusal(Scene& scene, size_t host, FileId file) {
  auto handle = scene.run(scene.volume(host).open(file));
  ASSERT_TRUE(failed_with(handle, Code::damaged));
  EXPECT_THAT(handle.error().message, HasSubstr("atsfs check"));
  EXPECT_THAT(scene.problems(), Contains(Problem::damaged_map));
}

// Host 0 makes it, and keeps it open.
std::unique_ptr<Handle> new_image(Scene& scene) {
  auto handle = scene.create(0, root_directory, "new.raw");
  scene.write(*handle, 0);
  return handle;
}

TEST(WipedRoot, IsRefusedAfterAClose) {
  Scene scene;
  auto handle = new_image(scene);
  must(scene.run(handle->close()));
  scene.wipe(scene.root_of(handle->id()));
  expect_refusal(scene, 1, handle->id());
  must(scene.run(scene.volume(1).unlink(root_directory, "new.raw")));
}

// On a mount close() only publishes, and the release comes when the kernel gets round to it.
TEST(WipedRoot, IsRefusedAfterACloseThatKeepsTheLease) {
  Scene scene;
  auto handle = new_image(scene);
  must(scene.run(handle->publish()));
  scene.wipe(scene.root_of(handle->id()));
  EXPECT_TRUE(failed_with(scene.run(scene.volume(1).attributes(handle->id())), Code::damaged));
  expect_refusal(scene, 1, handle->id());
}

TEST(WipedRoot, IsRefusedToAHandleThatWasOpen) {
  Scene scene;
  auto handle = must(scene.run(scene.volume(1).open(scene.a)));
  scene.wipe(scene.root_of(scene.a));
  EXPECT_TRUE(failed_with(scene.run(handle->set_access(Access::shared)), Code::damaged));
  EXPECT_TRUE(failed_with(scene.run(handle->truncate(GiB)), Code::damaged));
}

TEST(WipedRoot, IsRefusedWhileItsMakerHasNeverLetGo) {
  Scene scene;
  auto handle = new_image(scene);
  scene.run_for(3s);
  scene.wipe(scene.root_of(handle->id()));
  expect_refusal(scene, 1, handle->id());
}

TEST(WipedRoot, IsNotHiddenByAReplayOfLaterRecords) {
  Scene scene;
  auto handle = new_image(scene);
  scene.run_for(3s);
  scene.write(*handle, 1);
  scene.crash(0);
  scene.wipe(scene.root_of(handle->id()));
  scene.run_for(1min);
  expect_refusal(scene, 1, handle->id());
}

TEST(WipedRoot, IsRefusedIfOnlyAReplayWroteIt) {
  Scene scene;
  auto handle = new_image(scene);
  scene.crash(0);
  scene.run_for(1min);
  scene.wipe(scene.root_of(handle->id()));
  expect_refusal(scene, 1, handle->id());
}

TEST(WipedRoot, IsRefusedIfOnlyARepairWroteIt) {
  Scene scene;
  must(scene.unmount(1));
  auto handle = new_image(scene);
  scene.crash(0);
  must(scene.repair());
  must(scene.mount(1));
  scene.wipe(scene.root_of(handle->id()));
  expect_refusal(scene, 1, handle->id());
}

// The journal or the lease must speak for the file at every moment of its first checkpoint.
TEST(WipedRoot, NeverReadsAsEmptyWheneverItsMakerDies) {
  Scene probe;
  auto probed = new_image(probe);
  const Duration written = probe.world().elapsed();
  const Sector root = probe.root_of(probed->id()).copies[0];
  probe.world().run_until([&] { return probe.peek<RootPage>(root).size > 0; }, 1min);
  const Duration stored = probe.world().elapsed() - written;

  int refused = 0, replayed = 0;
  for (Duration delay = 0us; delay < 3s; delay += delay < 3ms ? 100us : delay) {
    Scene scene;
    auto handle = new_image(scene);
    scene.run_for(stored + delay);
    scene.crash(0);
    scene.power_cut();
    scene.wipe(scene.root_of(handle->id()));
    scene.run_for(1min);
    auto opened = scene.run(scene.volume(1).open(handle->id()));
    ++(opened ? replayed : refused);
    EXPECT_TRUE(opened ? scene.has_data(1, "/new.raw", 0) : failed_with(opened, Code::damaged));
  }
  EXPECT_GT(refused, 0);
  EXPECT_GT(replayed, 0);
}

// As on a volume from before leases had the flag.
void forget_root(Scene& scene, FileId file) {
  scene.edit<LeaseRecord>(scene.geometry().lease(file.index),
                          [](auto& lease) { lease.has_root = false; });
}

TEST(WipedRoot, AnOlderFileIsCoveredFromItsNextWriterOrRepair) {
  Scene scene;
  scene.unmount_all();
  forget_root(scene, scene.a);
  EXPECT_THAT(scene.check().findings, IsEmpty());
  must(scene.repair());
  forget_root(scene, scene.b);
  must(scene.mount(0));
  auto handle = must(scene.run(scene.volume(0).open(scene.b)));
  must(scene.run(handle->set_access(Access::exclusive)));
  must(scene.run(handle->close()));
  for (FileId file : {scene.a, scene.b}) {
    scene.wipe(scene.root_of(file));
    expect_refusal(scene, 0, file);
  }
}

}  // namespace
}  // namespace atsfs::check
