// Trap 17, for what `check` says of a journal and for what a repair writes.
#include <gmock/gmock.h>

#include "base/hooks.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

using testing::Contains;
using testing::IsEmpty;

// Host 0 dies with more than a MiB of synced pages in its journal. Returns the first.
Sequence crash_with_a_long_journal(Scene& scene) {
  must(scene.unmount(1));
  const auto image = scene.create(0, root_directory, "growing.raw");
  must(scene.run(image->truncate(GiB)));
  scene.run_for(3s);
  const uint64_t checkpoints = scene.volume(0).counters().checkpoints;
  scene.write(*image, 0);
  scene.world().run_until([&] { return scene.volume(0).counters().checkpoints > checkpoints; },
                          1min);
  scene.run_for(10ms);
  for (uint32_t mebibyte = 1; mebibyte <= 300; ++mebibyte) scene.write(*image, mebibyte);
  ATSFS_ASSERT(scene.volume(0).counters().journal_used_bytes >= 300 * journal_bytes_per_page);
  scene.crash(0);
  const SlotIndex slot = scene.volume(0).incarnation().slot;
  return scene.peek<SlotRecord>(scene.geometry().slot(slot)).bulletin.journal_tail;
}

TEST(LostMebibyte, OfEitherCopyOfAJournalCostsNothingAndOfBothIsDamage) {
  for (std::vector<int> copies : {std::vector{0}, {1}, {0, 1}}) {
    Scene scene(1, 1024 * journal_bytes_per_page);
    const Sequence tail = crash_with_a_long_journal(scene);
    const SlotIndex slot = scene.volume(0).incarnation().slot;
    for (int copy : copies)
      scene.wipe(scene.geometry().journal(slot, tail + 1, copy), block_sectors);
    if (copies.size() == 1) {
      EXPECT_THAT(scene.problems(), IsEmpty());
      must(scene.mount(0));
      for (uint32_t mebibyte : {1, 150, 300})
        EXPECT_TRUE(scene.has_data(0, "/growing.raw", mebibyte));
    } else {
      EXPECT_THAT(scene.problems(), Contains(Problem::damaged_journal));
      must(scene.mount(1));
      scene.run_for(1min);
      EXPECT_EQ(scene.peek<SlotRecord>(scene.geometry().slot(slot)).state, SlotState::fencing);
    }
  }
}

TEST(LostMebibyte, ThatCannotBeReadAtTheEndOfAJournalIsDamage) {
  Scene scene(1, 1024 * journal_bytes_per_page);
  const Sequence tail = crash_with_a_long_journal(scene);
  const Sector lost = scene.geometry().journal(scene.volume(0).incarnation().slot, tail + 200);
  scene.array().inject(
      {san::Effect::medium_error,
       {.operations = {san::Operation::read}, .sectors = {{lost.value, block_sectors}}}});
  EXPECT_THAT(scene.problems(), Contains(Problem::damaged_journal));
  must(scene.repair());
  EXPECT_THAT(scene.problems(), IsEmpty());
}

TEST(LostMebibyte, OfAPeersJournalHidesNothingFromAReader) {
  for (int copy : {0, 1}) {
    Scene scene;
    const auto image = scene.create(0, root_directory, "growing.raw");
    scene.run_for(3s);
    for (uint32_t mebibyte : {0, 1, 2}) scene.write(*image, mebibyte);
    scene.wipe(scene.geometry().journal(scene.volume(0).incarnation().slot, {}, copy),
               scene.geometry().journal_capacity * page_sectors);
    EXPECT_TRUE(scene.has_data(1, "/growing.raw", 2));
    must(scene.run(image->close()));
  }
}

// It takes the superblock and every slot with it. One host has unmounted, and one died at work.
TEST(LostMebibyte, TheFirstIsDamageThatARepairMends) {
  Scene scene;
  must(scene.unmount(1));
  const auto image = scene.create(0, root_directory, "growing.raw");
  scene.write(*image, 300);
  scene.crash(0);
  scene.wipe({0}, block_sectors);
  EXPECT_THAT(scene.mount(1).error().message, testing::HasSubstr("'atsfs check --repair'"));
  EXPECT_TRUE(failed_with(
      scene.run(format_volume(scene.world(), scene.open_device("format"), scene.options().format)),
      Code::exists));
  must(scene.repair());
  EXPECT_THAT(scene.problems(), IsEmpty());
  must(scene.mount_all());
  for (const char* path : {"/a.raw", "/b.raw", "/dir/c.raw"})
    EXPECT_TRUE(scene.has_all_data(1, path));
  EXPECT_TRUE(scene.has_data(1, "/growing.raw", 300));
}

// The repair has to write one lease, and dies at its first plain write, if it makes one.
bool a_torn_repair_ruins_the_neighbours() {
  Scene scene;
  scene.unmount_all();
  const Sector lease = scene.geometry().lease(scene.a.index);
  scene.garble(lease);
  SectorBytes after;
  scene.array().inject({.effect = san::Effect::tear,
                        .scope = {.sectors = {{lease.value, 1}}},
                        .count = 1,
                        .garbage = true});
  (void)scene.repair();
  scene.array().peek(lease + 1, after);
  return !open_envelope(after);
}

TEST(Repair, RisksNoRecordThatSharesAPhysicalSector) {
  EXPECT_FALSE(a_torn_repair_ruins_the_neighbours());
#ifdef ATSFS_TEST_HOOKS
  remove_guard("repair_spares_neighbours");
  EXPECT_TRUE(a_torn_repair_ruins_the_neighbours());
  remove_guard("");
#endif
}

}  // namespace
}  // namespace atsfs::check
