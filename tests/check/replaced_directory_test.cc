// The counterexample of spec/names.pml without create_resolves_its_directory, on the real code.
#include <gmock/gmock.h>

#include "base/hooks.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

// Host 0 dies in a rename over an empty directory, between its commit and its settling. Host 1
// takes over, and creates in the old directory before a sweep has come to it.
bool create_succeeds_in_a_replaced_directory() {
  Scene scene;
  const FileId old = must(scene.run(scene.volume(0).make_directory(root_directory, "old", {}))).id;
  TaskGroup rename(scene.world());
  rename.spawn(
      scene.volume(0).rename(root_directory, "dir", root_directory, "old", RenameMode::replace));
  const Sector inode = scene.geometry().inode(scene.dir.index);
  EXPECT_TRUE(
      scene.world().run_until([&] { return scene.peek<InodeRecord>(inode).name == "old"; }, 1s));
  scene.crash(0);
  (void)scene.run(rename.join());

  // Only a sweep reads the whole file table at once. A create reads a random part of it.
  const san::SectorRange table{scene.geometry().file_table.value, 2 * scene.geometry().files};
  scene.array().intercept([table](const san::CommandView& command) {
    const bool is_sweep = std::ranges::count(command.ranges, table) > 0;
    return is_sweep ? san::Treatment{san::Effect::hold_in_fabric} : san::Treatment{};
  });
  must(scene.run(scene.volume(1).evict("h0")));
  EXPECT_TRUE(scene.peek<InodeRecord>(scene.geometry().inode(old.index)).linked);
  const bool created = scene.run(scene.volume(1).make_directory(old, "child", {})).has_value();

  scene.array().intercept(nullptr);
  scene.array().clear_faults();
  scene.run_for(10s);
  EXPECT_EQ(scene.problems().contains(Problem::bad_name), created);
  return created;
}

TEST(ReplacedDirectory, TakesNoNewName) {
  EXPECT_FALSE(create_succeeds_in_a_replaced_directory());
#ifdef ATSFS_TEST_HOOKS
  remove_guard("create_resolves_its_directory");
  EXPECT_TRUE(create_succeeds_in_a_replaced_directory());
  remove_guard("");
#endif
}

}  // namespace
}  // namespace atsfs::check
