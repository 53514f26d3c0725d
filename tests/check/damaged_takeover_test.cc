// A takeover goes past a destroyed lease or region, and gives up no record for it.
#include <gmock/gmock.h>

#include "layout/journal.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

using testing::IsEmpty;

SlotState state_after_a_crash(Scene& scene, Sector destroyed, uint64_t sectors = 1) {
  const Sector slot = scene.geometry().slot(scene.volume(0).incarnation().slot);
  scene.crash(0);
  scene.garble(destroyed, sectors);
  scene.run_for(1min);
  return scene.peek<SlotRecord>(slot).state;
}

// Leaves the journal as an older atsfs would have.
void wipe_record_of_release(Scene& scene) {
  const Geometry& geometry = scene.geometry();
  const Incarnation host = scene.volume(0).incarnation();
  Sequence next = scene.peek<SlotRecord>(geometry.slot(host.slot)).bulletin.journal_tail;
  for (Bytes bytes(page_bytes);; ++next) {
    scene.array().peek(geometry.journal(host.slot, next), bytes);
    if (must(decode_journal_page(bytes, geometry, host, next)).value().records[0].is_release())
      break;
  }
  scene.wipe(
      PageAddress{{geometry.journal(host.slot, next, 0), geometry.journal(host.slot, next, 1)}});
}

void repair_and_mount(Scene& scene) {
  (void)scene.unmount(1);
  must(scene.repair());
  EXPECT_THAT(scene.problems(), IsEmpty());
  must(scene.mount(1));
}

// `spoil` gets each copy of the page that has the record of an acknowledged write.
bool outlasts_damage_to_its_last_page(bool is_repaired,
                                      std::function<void(Bytes&, int copy)> spoil) {
  Scene scene;
  const Geometry& geometry = scene.geometry();
  const Incarnation host = scene.volume(0).incarnation();
  if (is_repaired) must(scene.unmount(1));
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  scene.write(*handle, 0);
  scene.run_for(3s);
  scene.write(*handle, 2);
  scene.crash(0);
  Bytes page(page_bytes);
  Sequence last = scene.peek<SlotRecord>(geometry.slot(host.slot)).bulletin.journal_tail;
  for (;; ++last) {
    scene.array().peek(geometry.journal(host.slot, last + 1), page);
    if (!*decode_journal_page(page, geometry, host, last + 1)) break;
  }
  for (int copy : {0, 1}) {
    scene.array().peek(geometry.journal(host.slot, last, copy), page);
    spoil(page, copy);
    scene.array().poke(geometry.journal(host.slot, last, copy), page);
  }
  if (is_repaired) must(scene.repair());
  if (is_repaired) must(scene.mount(1));
  scene.run_for(1min);
  return scene.has_data(1, "/a.raw", 2);
}

TEST(LastJournalPage, IsMendedIfABitIsWrongInEachCopy) {
  for (const bool is_repaired : {false, true}) {
    for (size_t byte :
         {0, 14, 28, 50, 60, 4000}) {  // checksum, volume, sequence, count, record, rest
      EXPECT_TRUE(outlasts_damage_to_its_last_page(is_repaired, [&](Bytes& page, int copy) {
        page[byte] ^= 2 << copy;
      })) << byte;
    }
  }
}

TEST(LastJournalPage, IsMendedIfOnlySectorsAfterItsRecordsAreLost) {
  for (const bool is_repaired : {false, true}) {
    EXPECT_TRUE(outlasts_damage_to_its_last_page(is_repaired, [](Bytes& page, int) {
      std::fill(page.begin() + sector_bytes, page.end(), 0x5A);
    }));
  }
}

// A known issue. A write that is cut off may leave the same, and then a takeover must go on.
TEST(LastJournalPage, IsStillLostIfBothCopiesAreDestroyed) {
  EXPECT_FALSE(outlasts_damage_to_its_last_page(
      false, [](Bytes& page, int) { std::ranges::fill(page, 0x5A); }));
}

TEST(DamagedTakeover, GoesOnAndKeepsTheData) {
  for (const bool is_the_lease : {true, false}) {
    Scene scene;
    const Geometry& geometry = scene.geometry();
    auto handle = must(scene.run(scene.volume(0).open(scene.a)));
    scene.write(*handle, 0);
    scene.run_for(3s);
    for (uint32_t mebibyte : {2, 301}) scene.write(*handle, mebibyte);
    EXPECT_EQ(is_the_lease ? state_after_a_crash(scene, geometry.lease(scene.a.index))
                           : state_after_a_crash(scene, geometry.region_table, geometry.regions),
              SlotState::recovered);
    EXPECT_TRUE(scene.has_all_data(1, "/b.raw"));

    repair_and_mount(scene);
    for (uint32_t mebibyte : {2, 301}) EXPECT_TRUE(scene.has_data(1, "/a.raw", mebibyte));
  }
}

TEST(DamagedTakeover, WritesNoMapThatTheVictimHadReleased) {
  Scene scene;
  scene.run_for(3s);
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  scene.write(*handle, 301);
  must(scene.run(handle->close()));
  wipe_record_of_release(scene);
  const PageAddress root = scene.root_of(scene.a);
  Bytes before(page_bytes), after(page_bytes);
  scene.array().peek(root.copies[0], before);
  EXPECT_EQ(state_after_a_crash(scene, scene.geometry().lease(scene.a.index)),
            SlotState::recovered);
  scene.array().peek(root.copies[0], after);
  EXPECT_EQ(before, after);

  repair_and_mount(scene);
  EXPECT_TRUE(scene.has_data(1, "/a.raw", 301));
}

void expect_no_write_to_a_released_map(int stale_copies, bool is_recorded = true) {
  Scene scene;
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  scene.write(*handle, 0);
  scene.run_for(3s);
  const PageAddress root = scene.root_of(scene.a);
  Bytes stale(page_bytes), after(page_bytes);
  scene.array().peek(root.copies[0], stale);
  scene.write(*handle, 301);
  must(scene.run(handle->close()));
  if (!is_recorded) wipe_record_of_release(scene);
  for (int copy = 0; copy < stale_copies; ++copy) scene.array().poke(root.copies[copy], stale);
  EXPECT_EQ(state_after_a_crash(scene, scene.geometry().lease(scene.a.index)),
            SlotState::recovered);
  scene.array().peek(root.copies[0], after);
  EXPECT_TRUE(stale == after) << "the replay wrote the map";
}

TEST(DamagedTakeover, NorOneWhoseRootHasAStaleCopy) {
  for (const bool is_recorded : {true, false}) expect_no_write_to_a_released_map(1, is_recorded);
}

TEST(DamagedTakeover, NorOneWhoseRootHasAStaleCopyAndASpoiltOne) {
  Scene scene;
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  scene.write(*handle, 0);
  scene.run_for(3s);
  const PageAddress root = scene.root_of(scene.a);
  Bytes stale(page_bytes), after(page_bytes);
  scene.array().peek(root.copies[0], stale);
  scene.write(*handle, 301);
  must(scene.run(handle->close()));
  wipe_record_of_release(scene);
  scene.array().poke(root.copies[0], stale);
  scene.array().poke(root.copies[1], Bytes(page_bytes, 0xA5));
  EXPECT_EQ(state_after_a_crash(scene, scene.geometry().lease(scene.a.index)), SlotState::fencing);
  scene.array().peek(root.copies[0], after);
  EXPECT_TRUE(stale == after) << "the replay wrote the map";
}

TEST(DamagedTakeover, NorOneWhoseRootHasTwo) { expect_no_write_to_a_released_map(2); }

// As after a checkpoint whose root is ahead of a leaf. A peer might hold the file by now.
TEST(DamagedTakeover, LeavesTheJournalToARepairIfNothingShowsTheHolder) {
  Scene scene;
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  scene.write(*handle, 0);
  scene.run_for(3s);
  scene.write(*handle, 301);
  scene.edit<RootPage>(scene.root_of(scene.a), [](RootPage& root) {
    root.applied_sequence = root.applied_sequence + 10;
    ++root.live_blocks;
  });
  EXPECT_EQ(state_after_a_crash(scene, scene.geometry().lease(scene.a.index)), SlotState::fencing);

  repair_and_mount(scene);
  EXPECT_TRUE(scene.has_data(1, "/a.raw", 301));
}

}  // namespace
}  // namespace atsfs::check
