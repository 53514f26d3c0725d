// What the fuzzers once found. Their saved inputs mean something else after each change of format.
#include <gmock/gmock.h>

#include "layout/journal.h"
#include "layout/slot.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

using testing::IsEmpty;

// No host writes both in one tenure. The leaf was written to block 0, over the superblock.
TEST(FoundByFuzzing, AJournalThatChangesALeafAndFreesItsMapBlock) {
  Scene scene;
  const Geometry& geometry = scene.geometry();
  const Incarnation host = scene.volume(0).incarnation();
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  must(scene.run(handle->set_access(Access::exclusive)));
  scene.run_for(3s);
  scene.crash(0);

  JournalRecord discard{
      .change = Change::discard,
      .file = scene.a.index,
      .file_tenure = scene.peek<LeaseRecord>(geometry.lease(scene.a.index)).tenure,
      .logical = {300},
      .count = 1,
      .value = 1};
  const JournalRecord free{
      .change = Change::free_map_block,
      .file = discard.file,
      .file_tenure = discard.file_tenure,
      .logical = discard.logical,
      .block = scene.peek<RootPage>(scene.root_of(scene.a).copies[0]).map_blocks[0]};
  const Sequence tail = scene.peek<SlotRecord>(geometry.slot(host.slot)).bulletin.journal_tail;
  const Sector address = geometry.journal(host.slot, tail);
  Bytes page(page_bytes);
  encode(JournalPage{.records = {discard, free}}, geometry, address, {tail.value, host}, page);
  scene.array().poke(address, page);

  scene.run_for(1min);
  EXPECT_EQ(scene.peek<SlotRecord>(geometry.slot(host.slot)).state, SlotState::fencing);
  EXPECT_TRUE(scene.has_all_data(1, "/b.raw"));
  must(scene.unmount(1));
  must(scene.repair());
  EXPECT_THAT(scene.problems(), IsEmpty());
}

TEST(FoundByFuzzing, AMapEntryPastTheEndOfTheVolumeIsNotWrittenTo) {
  Scene scene;
  const Block past = scene.geometry().first_data_block + scene.geometry().data_blocks();
  scene.edit<RootPage>(scene.root_of(scene.a),
                       [&](RootPage& root) { root.entries[0] = MapEntry::live(past); });
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  const Bytes data(sector_bytes, 1);
  const iovec buffer = as_iovec(data);
  const Status written = scene.run(handle->write(0, {&buffer, 1}));
  ASSERT_FALSE(written);
  EXPECT_THAT(written.error().message, testing::HasSubstr("past the end of the volume"));
}

TEST(FoundByFuzzing, LostAndFoundInheritsNoTornRootPage) {
  Scene scene;
  scene.unmount_all();
  for (FileIndex index{1}; index.value < scene.geometry().files; ++index) {
    if (scene.peek<LeaseRecord>(scene.geometry().lease(index)).in_use) continue;
    scene.garble(root_address(scene.geometry(), index));
  }
  scene.garble(scene.geometry().inode(scene.a.index));
  must(scene.repair());
  EXPECT_THAT(scene.check().findings, IsEmpty());
}

}  // namespace
}  // namespace atsfs::check
