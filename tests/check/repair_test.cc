#include <gmock/gmock.h>

#include "base/hooks.h"
#include "check/views/survey.h"
#include "layout/bucket.h"
#include "layout/journal.h"
#include "tests/check/damage.h"

namespace atsfs::check {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

std::string path_of(Scene& scene, FileId file) {
  const Reader reader = must(scene.run(Reader::open(scene.world(), scene.observer())));
  return must(scene.run(Catalog::read(reader))).path_of(file.index);
}

void expect_fate(Scene& scene, const Damage& damage) {
  using enum Damage::Fate;
  EXPECT_THAT(scene.check().findings, IsEmpty());
  must(scene.mount(0));
  const std::string a = path_of(scene, scene.a), c = path_of(scene, scene.c);
  EXPECT_THAT(a, testing::StartsWith(damage.fate_of_a == kept ? "/a.raw" : "/lost+found/"));
  EXPECT_THAT(c, testing::StartsWith(damage.moves_c ? "/lost+found/" : "/dir/c.raw"));
  EXPECT_EQ(scene.has_all_data(0, a), damage.fate_of_a == kept || damage.fate_of_a == moved);
  EXPECT_EQ(scene.has_data(0, a, Scene::written.back()), damage.fate_of_a != emptied);
  EXPECT_TRUE(scene.has_all_data(0, "/b.raw"));
  EXPECT_TRUE(scene.has_all_data(0, c));
  for (int number = 0; number < 30; ++number) {
    EXPECT_TRUE(scene.find(0, fmt::format("/many/f{}", number)));
  }
}

class EachDamage : public testing::TestWithParam<Damage> {};
INSTANTIATE_TEST_SUITE_P(All, EachDamage, testing::ValuesIn(all_damage()),
                         [](const auto& test) { return test.param.name; });

TEST_P(EachDamage, IsFoundAndRepaired) {
  const Damage& damage = GetParam();
  Scene scene;
  scene.unmount_all();
  damage.inflict(scene);
  EXPECT_THAT(scene.problems(), Contains(damage.problem));
  EXPECT_EQ(scene.check().is_consistent(), is_warning(damage.problem));

  must(scene.repair({damage.give_up}));
  expect_fate(scene, damage);

  // The allocator agrees with what was rebuilt.
  auto fresh = scene.create(0, root_directory, "fresh.raw");
  for (uint32_t mebibyte : Scene::written) scene.write(*fresh, mebibyte);
  must(scene.run(fresh->close()));
  must(scene.run(scene.volume(0).unlink(root_directory, "b.raw")));
  must(scene.unmount(0));
  EXPECT_THAT(scene.check().findings, IsEmpty());
}

// Host 0 dies with fsynced mappings that are only in its journal, and host 1 has left.
void crash_alone_with_a_journal(Scene& scene) {
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  scene.run_for(3s);
  for (uint32_t mebibyte : {5, 400, 500'000}) scene.write(*handle, mebibyte);
  scene.crash(0);
  ASSERT_GE(scene.check().journal_records, 5);
}

void crash_with_a_journal(Scene& scene) {
  must(scene.unmount(1));
  crash_alone_with_a_journal(scene);
}

void expect_journal_applied(Scene& scene, const std::string& path) {
  for (uint32_t mebibyte : {5, 400, 500'000}) EXPECT_TRUE(scene.has_data(0, path, mebibyte));
}

TEST(Repair, KeepsWhatOnlyAJournalHas) {
  const std::vector<std::function<Sector(Scene&)>> targets{
      [](Scene&) { return superblock_address; },
      [](Scene& s) { return s.geometry().slot(s.volume(0).incarnation().slot); },
      [](Scene& s) { return s.geometry().lease(s.a.index); },
      [](Scene& s) { return s.region_of(s.first_block_of(s.a)); }};
  for (const auto& target : targets) {
    Scene scene;
    crash_with_a_journal(scene);
    scene.garble(target(scene));
    must(scene.repair());
    expect_fate(scene, {});
    expect_journal_applied(scene, "/a.raw");
  }
}

TEST(Repair, SetsAsideTheFilesOfABrokenJournal) {
  Scene scene;
  crash_with_a_journal(scene);
  const SlotIndex slot = scene.volume(0).incarnation().slot;
  const Sequence tail = scene.peek<SlotRecord>(scene.geometry().slot(slot)).bulletin.journal_tail;
  scene.garble(scene.geometry().journal(slot, tail));
  EXPECT_THAT(scene.problems(), IsEmpty()) << "the other copy serves";
  scene.garble(scene.geometry().journal(slot, tail, 1));
  EXPECT_THAT(scene.problems(), Contains(Problem::damaged_journal));
  must(scene.repair());
  expect_fate(scene, {.fate_of_a = Damage::Fate::moved});
  expect_journal_applied(scene, path_of(scene, scene.a));
}

TEST(Repair, SetsAsideTheFilesOfAJournalWhoseEndCannotBeRead) {
  Scene scene;
  crash_with_a_journal(scene);
  const Incarnation host = scene.volume(0).incarnation();
  Sequence last = scene.peek<SlotRecord>(scene.geometry().slot(host.slot)).bulletin.journal_tail;
  for (Bytes page(page_bytes);; ++last) {
    scene.array().peek(scene.geometry().journal(host.slot, last + 1), page);
    if (!*decode_journal_page(page, scene.geometry(), host, last + 1)) break;
  }
  for (int copy : {0, 1}) {
    const Sector first = scene.geometry().journal(host.slot, last, copy);
    scene.array().inject(
        {san::Effect::medium_error, {.sectors = san::SectorRange{first.value, page_sectors}}});
  }
  EXPECT_THAT(scene.problems(), Contains(Problem::damaged_journal));
  must(scene.repair());
  EXPECT_THAT(path_of(scene, scene.a), testing::StartsWith("/lost+found/"));
  EXPECT_EQ(path_of(scene, scene.b), "/b.raw");
}

TEST(Repair, SetsAsideAFileWithNoLeaseIfAJournalIsBroken) {
  Scene scene;
  must(scene.unmount(1));
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  scene.write(*handle, 0);
  auto other = must(scene.run(scene.volume(0).open(scene.c)));
  scene.write(*other, 0);
  scene.run_for(5s);
  scene.write(*handle, 5);
  for (uint32_t mebibyte : {5, 6}) scene.write(*other, mebibyte);
  scene.crash(0);
  const SlotIndex slot = scene.volume(0).incarnation().slot;
  const Sequence tail = scene.peek<SlotRecord>(scene.geometry().slot(slot)).bulletin.journal_tail;
  for (int copy : {0, 1}) scene.garble(scene.geometry().journal(slot, tail, copy));
  scene.garble(scene.geometry().lease(scene.a.index));
  must(scene.repair());
  EXPECT_THAT(path_of(scene, scene.a), testing::StartsWith("/lost+found/"));
}

// The takeover applies the records without it.
TEST(Repair, HidesNoLossAfterATakeoverHasMetADamagedLease) {
  Scene scene;
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  scene.run_for(3s);
  for (uint32_t mebibyte : {5, 400, 500'000}) scene.write(*handle, mebibyte);
  scene.crash(0);
  scene.garble(scene.geometry().lease(scene.a.index));
  scene.run_for(1min);
  scene.crash(1);
  must(scene.repair());
  expect_fate(scene, {.fate_of_a = Damage::Fate::kept});
  expect_journal_applied(scene, "/a.raw");
}

// As atsfs 0.2 does, for a damaged lease.
TEST(Repair, SetsAsideAFileWhoseRecordsATakeoverHasSkipped) {
  Scene scene;
  crash_with_a_journal(scene);
  scene.garble(scene.geometry().lease(scene.a.index));
  scene.edit<SlotRecord>(scene.geometry().slot(scene.volume(0).incarnation().slot),
                         [](SlotRecord& slot) { slot.state = SlotState::recovered; });
  must(scene.repair());
  EXPECT_THAT(path_of(scene, scene.a), testing::StartsWith("/lost+found/"));
}

// The journal has been written over since, and only the block that it mapped is left.
TEST(Repair, SetsAsideAFileWithNoLeaseIfABlockHasLeaked) {
  Scene scene;
  scene.unmount_all();
  scene.garble(scene.geometry().lease(scene.a.index));
  scene.set_bit(scene.geometry().first_block({scene.geometry().regions - 1}), true);
  must(scene.repair());
  expect_fate(scene, {.fate_of_a = Damage::Fate::moved});
}

TEST(Repair, LeavesNothingOfADeletedFileForALaterRepairToRevive) {
  Scene scene;
  scene.unmount_all();
  const Block freed = scene.first_block_of(scene.a);
  const Sector lease = scene.geometry().lease(scene.a.index);
  scene.edit<InodeRecord>(lease + 1, [](InodeRecord& inode) { inode.linked = false; });
  must(scene.repair());
  scene.edit<RootPage>(scene.root_of(scene.b), [&](RootPage& root) {
    root.entries[2] = MapEntry::live(freed);
    ++root.live_blocks;
  });
  scene.set_bit(freed, true);
  scene.wipe(lease, 2);
  EXPECT_TRUE(scene.repair());
  EXPECT_EQ(path_of(scene, scene.b), "/b.raw");
}

TEST(Repair, NamesEveryClaimantOfABlock) {
  Scene scene;
  scene.unmount_all();
  scene.edit<RootPage>(scene.root_of(scene.b), [&](RootPage& root) {
    root.entries[0] = MapEntry::live(scene.first_block_of(scene.a));
  });
  scene.wipe(scene.geometry().lease(scene.a.index), 2);
  EXPECT_THAT(
      scene.repair().error().message,
      testing::AllOf(HasSubstr("/b.raw"), HasSubstr(fmt::format("(number {})", scene.a.index))));
}

TEST(Repair, TakesNeitherVerdictNorFeaturesFromARestoredSuperblock) {
  for (bool has_copy : {false, true}) {
    Scene scene;
    scene.unmount_all();
    const Features used = scene.peek<Superblock>(superblock_address).features;
    scene.edit<Superblock>(superblock_address, [](Superblock& old) {
      old.features = Features::of_the_format();
      old.drains_on = 7;
    });
    scene.wipe(has_copy ? scene.geometry().slot({3}) : superblock_copy_address);
    must(scene.repair());
    EXPECT_EQ(scene.peek<Superblock>(superblock_address).drains_on, 0u);
    EXPECT_TRUE(scene.peek<Superblock>(superblock_address).features == used);
  }
}

TEST(Repair, KeepsWhatAnIntactLeaseKnowsOfThePast) {
  for (bool loses_data : {false, true}) {
    Scene scene;
    scene.unmount_all();
    const Sector address = scene.geometry().lease(scene.a.index);
    scene.edit<LeaseRecord>(address, [&](LeaseRecord& lease) {
      lease.has_root = loses_data;
      lease.handoffs = 5;
      lease.padding[0] = 4;
      lease.ticket = lease.good[0] = {7};
      lease.last_sharing.count = 3;
    });
    const auto before = scene.peek<LeaseRecord>(address);
    if (loses_data) scene.garble(scene.first_leaf_of(scene.a));
    must(scene.repair());
    const auto after = scene.peek<LeaseRecord>(address);
    EXPECT_TRUE(after.has_root);
    EXPECT_EQ(after.last_holder != before.last_holder, loses_data);
    EXPECT_EQ(after.handoffs, before.handoffs);
    EXPECT_EQ(after.padding, before.padding);
    EXPECT_EQ(after.ticket, loses_data ? Ticket{} : before.ticket);
    EXPECT_EQ(after.good[0], after.ticket);
    EXPECT_EQ(after.last_sharing, before.last_sharing);
  }
}

TEST(Repair, SetsAsideAFileWhoseLeaseIsOlderThanItsRecords) {
  Scene scene;
  SectorBytes lease;
  scene.array().peek(scene.geometry().lease(scene.a.index), lease);
  crash_with_a_journal(scene);
  scene.array().poke(scene.geometry().lease(scene.a.index), lease);
  must(scene.repair());
  EXPECT_THAT(path_of(scene, scene.a), testing::StartsWith("/lost+found/"));
}

TEST(Repair, AppliesAJournalThatIsNewerThanARestoredSlot) {
  Scene scene;
  scene.unmount_all();
  Bytes backup(2 * MiB);
  scene.array().peek({}, backup);
  backup.resize(scene.geometry().journal_area.value * sector_bytes);
  // Not the other: the restore would wipe out all trace of that life, and its number come again.
  must(scene.mount(0));
  crash_alone_with_a_journal(scene);
  scene.array().poke({}, backup);
  must(scene.repair());
  expect_fate(scene, {});
  expect_journal_applied(scene, "/a.raw");
}

TEST(Repair, KeepsTheSpaceThatARestoredSuperblockDoesNotKnow) {
  for (bool has_region_records : {true, false}) {
    Scene scene;
    scene.unmount_all();
    const Geometry& geometry = scene.geometry();
    Block highest;
    for (FileId file : {scene.a, scene.b, scene.c}) {
      highest = std::max(highest, scene.first_block_of(file));
    }
    const RegionIndex cut = geometry.region_of(highest);
    ASSERT_GT(cut.value, 0u);
    for (Sector address : {superblock_address, superblock_copy_address}) {
      scene.edit<Superblock>(address, [&](Superblock& old) { old.shape.regions = cut.value; });
    }
    if (!has_region_records) scene.wipe(geometry.region(cut), geometry.regions - cut.value);
    EXPECT_THAT(scene.problems(), Contains(Problem::out_of_range));
    must(scene.repair());
    expect_fate(scene, {});
    EXPECT_EQ(scene.peek<Superblock>(superblock_address).shape.regions, geometry.regions);
  }
}

// Host 0 is stalled, and taken for dead. Its guests hold a.raw and c.raw, or have only read them.
TEST(Repair, LetsNoGuestResumeOverWhatItHasLost) {
  for (Access access : {Access::exclusive, Access::shared, Access::none}) {
    Scene scene;
    must(scene.unmount(1));
    std::vector<std::unique_ptr<Handle>> disks;
    for (FileId file : {scene.a, scene.c}) {
      disks.push_back(must(scene.run(scene.volume(0).open(file))));
      must(scene.run(disks.back()->set_access(access)));
    }
    scene.run_for(3s);
    scene.life(0).runtime().pause();
    scene.garble(scene.first_leaf_of(scene.a));
    must(scene.repair());
    scene.life(0).runtime().resume();
    ASSERT_TRUE(scene.world().run_until([&] { return scene.life(0).is_over(); }, 1min));
    must(scene.mount(0));
    const auto refusal = scene.run(scene.volume(0).resume({disks[0].get()}));
    EXPECT_TRUE(refusal && refusal->is_final());
    EXPECT_FALSE(scene.run(scene.volume(0).resume({disks[1].get()})));
    for (auto& disk : disks) std::ignore = scene.run(disk->close());
  }
}

TEST(Repair, NamesTheWriterWhoseJournalItApplies) {
  Scene scene;
  crash_with_a_journal(scene);
  const auto lease = scene.peek<LeaseRecord>(scene.geometry().lease(scene.a.index));
  must(scene.repair());
  const auto root = scene.peek<RootPage>(scene.root_of(scene.a).copies[0]);
  EXPECT_EQ(root.last_writers_tenure, lease.tenure);
}

// The dead host's journal has records for the index, but they are of the file that had it before.
FileId crash_with_a_predecessors_records(Scene& scene) {
  must(scene.unmount(1));
  Volume& volume = scene.volume(0);
  for (int number = 30; number < 57; ++number) {  // leaves one index
    must(scene.run(scene.create(0, scene.many, fmt::format("f{}", number))->close()));
  }
  const Sector slot = scene.geometry().slot(volume.incarnation().slot);
  const Sequence tail = scene.peek<SlotRecord>(slot).bulletin.journal_tail;
  auto old = scene.create(0, root_directory, "old.raw");
  scene.write(*old, 3);
  must(scene.run(volume.unlink(root_directory, "old.raw")));
  must(scene.run(old->close()));
  auto fresh = scene.create(0, root_directory, "new.raw");
  EXPECT_EQ(fresh->id().index, old->id().index);
  scene.crash(0);
  scene.edit<SlotRecord>(slot, [&](SlotRecord& record) { record.bulletin.journal_tail = tail; });
  scene.garble(scene.geometry().lease(fresh->id().index));
  return fresh->id();
}

TEST(Repair, GivesAFileWithNoLeaseNothingOfItsPredecessor) {
  Scene scene;
  const FileId fresh = crash_with_a_predecessors_records(scene);
  must(scene.repair());
  expect_fate(scene, {});
  EXPECT_EQ(path_of(scene, fresh), "/new.raw");
  EXPECT_EQ(must(scene.run(scene.volume(0).lookup(root_directory, "new.raw"))).size, 0);
}

TEST(Repair, SetsAFileAsideIfNothingSaysWhoseRecordsItGets) {
  Scene scene;
  const FileId fresh = crash_with_a_predecessors_records(scene);
  scene.wipe(scene.root_of(fresh));
  for (FileIndex index; index.value < scene.geometry().files; ++index) {  // for lost+found
    if (scene.peek<InodeRecord>(scene.geometry().inode(index)).name != "f56") continue;
    scene.wipe(scene.geometry().lease(index), 2);
  }
  must(scene.repair());
  expect_fate(scene, {});
  EXPECT_THAT(path_of(scene, fresh), testing::StartsWith("/lost+found/"));
}

TEST(Repair, GivesAFileWithNoLeaseAndNoRootItsOwnRecords) {
  Scene scene;
  must(scene.unmount(1));
  auto fresh = scene.create(0, root_directory, "new.raw");
  scene.write(*fresh, 3);
  scene.crash(0);
  scene.garble(scene.geometry().lease(fresh->id().index));
  must(scene.repair());
  expect_fate(scene, {});
  EXPECT_TRUE(scene.has_data(0, "/new.raw", 3));
}

TEST(Repair, GivesANewLeaseAHigherTenureThanAnyJournalHas) {
  Scene scene;
  for (uint32_t mebibyte : {5, 6, 7}) {
    auto handle = must(scene.run(scene.volume(mebibyte % 2).open(scene.a)));
    scene.write(*handle, mebibyte);
    must(scene.run(handle->close()));
  }
  scene.unmount_all();
  const Tenure written_in = scene.peek<RootPage>(scene.root_of(scene.a).copies[0]).applied_tenure;
  scene.garble(scene.geometry().lease(scene.a.index));
  scene.garble(scene.root_of(scene.a));
  must(scene.repair());
  EXPECT_GT(scene.peek<LeaseRecord>(scene.geometry().lease(scene.a.index)).tenure, written_in);
}

// The second run meets the journal again, over maps that already reflect it.
TEST(Repair, SetsNothingAsideForHavingBeenCutOff) {
  Scene scene;
  crash_with_a_journal(scene);
  const Sector slot = scene.geometry().slot(scene.volume(0).incarnation().slot);
  SectorBytes before;
  scene.array().peek(slot, before);
  must(scene.repair());
  scene.array().poke(slot, before);
  must(scene.repair());
  expect_fate(scene, {});
  expect_journal_applied(scene, "/a.raw");
}

TEST(Repair, CanBeCutOffAtAnyMomentAndRunAgain) {
  bool finished = false;
  int cuts = 0;
  for (Duration delay = 0us; !finished; delay += 400us, ++cuts) {
    SCOPED_TRACE(format_duration(delay));
    Scene scene;
    crash_with_a_journal(scene);
    scene.garble(superblock_address);
    scene.garble(scene.geometry().directory(root_directory.index));
    scene.garble(scene.geometry().inode(scene.dir.index));
    scene.garble(scene.first_leaf_of(scene.a));
    const auto old_holder =
        scene.peek<LeaseRecord>(scene.geometry().lease(scene.a.index)).last_holder;

    Device& device = scene.open_device("repair");
    TaskGroup repair(scene.world());
    repair.spawn(scene.start_repair(device, {}, true));
    ASSERT_TRUE(scene.world().run_until([&] { return !scene.plan.empty(); }, 1min));
    scene.run_for(delay);
    device.abandon("cut off");
    scene.power_cut();
    finished = scene.run(repair.join()).has_value();
    scene.close_device(device);

    must(scene.repair());
    expect_fate(scene, {.fate_of_a = Damage::Fate::moved_with_holes, .moves_c = true});
    expect_journal_applied(scene, path_of(scene, scene.a));
    const auto lease = scene.peek<LeaseRecord>(scene.geometry().lease(scene.a.index));
    EXPECT_NE(lease.last_holder, old_holder) << "its guest could be resumed";
  }
  EXPECT_GT(cuts, 10);
}

TEST(Repair, NeverChoosesBetweenTwoClaimants) {
  Scene scene;
  scene.unmount_all();
  scene.edit<RootPage>(scene.root_of(scene.a), [&](RootPage& root) {
    root.entries[0] = MapEntry::live(scene.first_block_of(scene.b));
  });
  const Status status = scene.repair();
  ASSERT_TRUE(failed_with(status, Code::damaged));
  EXPECT_THAT(status.error().message, HasSubstr("--give-up"));
  EXPECT_TRUE(failed_with(scene.repair({{"/dir/c.raw"}}), Code::damaged));
  EXPECT_TRUE(failed_with(scene.repair({{"/no.raw"}}), Code::not_found));
  EXPECT_THAT(scene.check().findings,
              Contains(testing::Field(&Finding::message,
                                      HasSubstr("/a.raw at MiB 0 and /b.raw at MiB 0"))));
}

TEST(Repair, KeepsBothFilesThatHaveOneName) {
  Scene scene;
  scene.unmount_all();
  scene.edit<InodeRecord>(scene.geometry().inode(scene.b.index),
                          [](InodeRecord& inode) { inode.name = "a.raw"; });
  EXPECT_THAT(scene.problems(), Contains(Problem::bad_name));
  must(scene.repair());
  EXPECT_THAT(scene.check().findings, IsEmpty());
  must(scene.mount(0));
  EXPECT_TRUE(scene.has_all_data(0, path_of(scene, scene.a)));
  EXPECT_TRUE(scene.has_all_data(0, path_of(scene, scene.b)));
}

TEST(Repair, FinishesADeleteThatWasForgotten) {
  Scene scene;
  scene.unmount_all();
  const uint64_t free_before = scene.check().blocks.free;
  scene.edit<InodeRecord>(scene.geometry().inode(scene.a.index),
                          [](InodeRecord& inode) { inode.linked = false; });
  EXPECT_THAT(scene.problems(), Contains(Problem::stranded));
  must(scene.repair());
  EXPECT_THAT(scene.check().findings, IsEmpty());
  EXPECT_EQ(scene.check().blocks.free, free_before + Scene::written.size() + 4);
}

TEST(Repair, LeaksNothingOfAnEmptiedFileThatLostItsInode) {
  Scene scene;
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  must(scene.run(handle->truncate(0)));  // it keeps its map blocks
  must(scene.run(handle->close()));
  scene.unmount_all();
  scene.garble(scene.geometry().inode(scene.a.index));
  must(scene.repair());
  EXPECT_THAT(scene.check().findings, IsEmpty());
}

TEST(Repair, WritesNothingUnlessApproved) {
  Scene scene;
  scene.unmount_all();
  must(scene.repair());
  EXPECT_THAT(scene.plan, IsEmpty()) << "a sound volume needs nothing";

  scene.garble(scene.geometry().inode(scene.a.index));
  Bytes before(first_sector(scene.geometry().first_data_block).value * sector_bytes),
      after = before;
  scene.array().peek({}, before);
  EXPECT_TRUE(failed_with(scene.repair({}, false), Code::denied));
  EXPECT_THAT(scene.plan, Contains(HasSubstr("to /lost+found/")));
  scene.array().peek({}, after);
  EXPECT_TRUE(before == after);
}

// As by a host that has left before a slow repair looks for hosts.
TEST(Repair, UndoesNoChangeOfTheSuperblockSinceItBegan) {
  using Edit = void (*)(Superblock&);
  const Edit grow = [](Superblock& block) { ++block.shape.regions; };
  const Edit withdraw_the_verdict = [](Superblock& block) { block.drains_on = 0; };
  for (Edit change : {grow, withdraw_the_verdict}) {
    Scene scene;
    scene.unmount_all();
    const std::array both{superblock_copy_address, superblock_address};
    for (Sector address : both) {
      scene.edit<Superblock>(address, [](Superblock& block) { block.drains_on = 7; });
    }
    scene.garble(scene.geometry().inode(scene.a.index));
    Device& device = scene.open_device("repair");
    TaskGroup repair(scene.world());
    repair.spawn(scene.start_repair(device, {}, true));
    ASSERT_TRUE(scene.world().run_until([&] { return !scene.plan.empty(); }, 1min));
    for (Sector address : both) scene.edit<Superblock>(address, change);
    SectorBytes changed, after;
    scene.array().peek(superblock_address, changed);
    EXPECT_TRUE(failed_with(scene.run(repair.join()), Code::busy));
    scene.array().peek(superblock_address, after);
    EXPECT_TRUE(after == changed);
    scene.close_device(device);
  }
}

TEST(Repair, RefusesAVolumeInUse) {
  Scene scene;
  scene.garble(scene.geometry().inode(scene.a.index));
  EXPECT_TRUE(failed_with(scene.repair(), Code::busy));
  EXPECT_TRUE(scene.has_all_data(1, "/b.raw"));
}

TEST(Repair, KeepsHostsOutUntilItHasFinished) {
  Scene scene;
  scene.unmount_all();
  scene.edit<Superblock>(superblock_address, [](Superblock& block) { block.under_repair = true; });
  const Status mounted = scene.mount(0);
  ASSERT_FALSE(mounted);
  EXPECT_THAT(mounted.error().message, HasSubstr("--repair"));
}

// A paused host looks dead, and wakes after the repair.
bool paused_host_keeps_its_key() {
  Scene scene;
  must(scene.unmount(1));
  const Sector slot = scene.geometry().slot(scene.volume(0).incarnation().slot);
  const Key key{scene.peek<SlotRecord>(slot).key};
  scene.life(0).runtime().pause();
  scene.garble(scene.geometry().inode(scene.a.index));
  must(scene.repair());
  const auto keys = must(scene.run(scene.observer().registered_keys()));
  scene.crash(0);
  return std::ranges::count(keys, key) > 0;
}

TEST(Repair, FencesAHostThatOnlySeemsDead) {
  EXPECT_FALSE(paused_host_keeps_its_key());
#ifdef ATSFS_TEST_HOOKS
  remove_guard("repair_fences_hosts");
  EXPECT_TRUE(paused_host_keeps_its_key());
  remove_guard("");
#endif
}

}  // namespace
}  // namespace atsfs::check
