// Mending beside a second fault, and beside damage that is not what it seems.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/mending_site.h"

namespace atsfs::sim::mending {
namespace {

using enum san::Effect;
using san::Operation;

// The recoverer of host 1 is paused with a page of the map on its way. The slots are destroyed, and
// it writes its own again after the other host has called.
SCENARIO(a_recoverer_that_missed_the_call_is_heard_before_its_victims_slot_is_mended) {
  Site site(seed);
  site.populate(*site.theirs, 2, 1);
  const Sector root = root_address(site.geometry, site.theirs->id().index).copies[0];
  Life& victim = site.life(1);
  site.faults.crash(victim);
  Life* recoverer = nullptr;
  site.tripwire.arm(
      [&](Life&, const san::CommandView& command) {
        return command.operation == Operation::write && command.ranges.front().first == root.value;
      },
      0,
      [&](Life& life, const san::CommandView& command) {
        recoverer = &life;
        return site.faults.hold(life, command.id, hold_in_fabric, 10s);
      });
  site.wait_until([&] { return recoverer != nullptr; }, "the replay writes");
  const size_t mender = recoverer == &site.life(0) ? 2 : 0;
  site.faults.pause(*recoverer, 1500ms + seed % 8 * 500ms);
  site.strike(site.geometry.slot({0}), Harm::noise);
  site.wait_for_recovery(victim);
  CheckedFile& heir = site.open(mender, "theirs");
  site.must(heir.set_access(Access::exclusive));
  site.populate(heir, 3, 2);
  site.close(heir);
  site.cluster.run_for(12s);
  site.must(site.open(mender, "theirs").verify());
  site.finish();
}

// The last life of host 1 has taken a lock, and written nothing that its journal would show.
SCENARIO(a_life_that_left_no_trace_but_a_lock_ends_with_its_slot) {
  Stage stage(with_menders(seed));
  CheckedFile& made = stage.create(1, "image");
  stage.populate(made, 0, 1);
  stage.close(made);
  for (uint64_t lives = 0; lives <= seed % 3; ++lives) {
    require(stage.cluster.unmount(1).has_value(), "progress", "an unmount failed");
    stage.mount(1);
  }
  auto lock = [&](size_t host) {
    Handle& file = stage.open(host, "image").handle();
    const auto locks = stage.cluster.volume(host).locks(file, std::make_shared<ByteLocks>());
    require(stage.must(locks->try_lock(file, {alone.range, true, {1}, {1}})), "P5",
            "the lock of a dead host has outlasted its slot");
    return locks;
  };
  const auto held = lock(1);
  for (size_t host : {0, 1, 2}) stage.faults.crash(stage.life(host));
  destroy(stage.referee, {stage.cluster.geometry().slot({0}).value, page_sectors},
          all_harms[seed % 3]);
  stage.mount(2);
  stage.wait_for_recovery(stage.life(1));
  const auto inherited = lock(2);
  stage.finish();
}

// Host 0 has seen the inode only under a name that it has lost since.
SCENARIO(an_outdated_copy_is_no_reason_to_write_over_a_page_that_may_come_back) {
  Stage site(with_menders(seed));
  CheckedFile& made = site.create(0, "first");
  const FileId file = made.id();
  site.populate(made, 0, 1);
  site.close(made);
  site.must(site.client(1).rename(in_root("first"), in_root("image"), RenameMode::no_replace));
  require(site.cluster.unmount(1).has_value(), "progress", "an unmount failed");
  const Geometry& geometry = site.cluster.geometry();
  const san::SectorRange page{mend::page_of(geometry.inode(file.index)).value, page_sectors};
  site.referee.note_all_stalled(30s);
  site.faults.fail_commands({medium_error, {{}, {}, {Operation::read}, page}, 8s});
  std::ignore = site.cluster.run(site.client(0).lookup(in_root("image")));
  site.cluster.run_for(15s);
  site.must(site.client(0).lookup(in_root("image")), "P10");
  site.finish();
}

// A write does not cure it, since the sectors are sound.
SCENARIO(a_host_that_alone_cannot_read_the_slots_is_taken_over) {
  Site site(seed);
  const san::SectorRange page{site.geometry.slot({0}).value, page_sectors};
  site.strike({page.first}, Harm::zeros);
  site.referee.note_doomed(site.life(1));
  site.faults.fail_commands(
      {medium_error, {"h1", {}, {Operation::read, Operation::compare_and_write}, page}});
  site.referee.note_outage(2min);
  site.wait_for_recovery(site.life(1));
  CheckedFile& heir = site.open(2, "theirs");
  site.must(heir.set_access(Access::exclusive));
  site.must(heir.verify());
  site.finish();
}

SCENARIO(a_mended_region_repeats_no_tenure) {
  Site site(seed);
  site.close(*site.theirs);
  require(site.cluster.unmount(1).has_value(), "progress", "an unmount failed");
  auto region_at = [&](Sector address) {
    SectorBytes bytes;
    site.cluster.array().peek(address, bytes);
    return decode<RegionRecord>(bytes, site.geometry, address)->record;
  };
  Sector address = site.geometry.region_table;
  while (region_at(address).owner || region_at(address).tenure == Tenure{}) ++address;
  const Tenure before = region_at(address).tenure;
  site.strike(address, all_harms[seed % 3]);
  site.must(site.cluster.volume(0).mend());
  require(region_at(address).tenure > before, "P2", "a tenure may come again");
  site.finish();
}

// Only the copy of the superblock has the new size.
void grow_halfway(Site& site) {
  san::Array& array = site.cluster.array();
  ATSFS_ASSERT(array.grow(2 * array.options().bytes).has_value());
  site.faults.fail_commands({medium_error, {{}, {}, {Operation::compare_and_write}, {{0, 1}}}});
  require(!site.cluster.run(site.cluster.volume(0).grow()), "P8", "the fault did nothing");
  array.clear_faults();
}

SCENARIO(one_misread_superblock_gives_no_host_a_size_of_its_own) {
  Site site(seed);
  grow_halfway(site);
  site.faults.crash(site.life(2));
  site.wait_for_recovery(site.life(2));
  site.faults.fail_commands({medium_error, {"h2", {}, {Operation::read}, {{0, 1}}}});
  site.tripwire.arm(
      [](Life&, const san::CommandView& command) {
        return command.operation == Operation::read &&
               command.ranges.front().first == superblock_copy_address.value;
      },
      0,
      [&](Life&, const san::CommandView&) {
        site.faults.later(0s, [&] { site.cluster.array().clear_faults(); });
        return san::Treatment{};
      });
  require(failed_with(site.cluster.mount(2), Code::not_ready), "P2", "it went by the copy");
  site.mount(2);
  site.finish({});
}

SCENARIO(blocks_that_only_the_copy_of_the_superblock_has_can_be_written_by_all) {
  Site site(seed);
  grow_halfway(site);
  site.faults.crash(site.life(2));
  site.wait_for_recovery(site.life(2));
  site.strike(superblock_address, Harm::noise);
  site.faults.fail_commands({medium_error, {{}, {}, {Operation::compare_and_write}, {{0, 1}}}});
  site.mount(2);
  CheckedFile& file = site.create(2, "large");
  site.populate(file, 0, 40);
  site.close(file);
  CheckedFile& moved = site.open(0, "large");
  for (uint64_t block = 0; block < 40; ++block)
    site.must(moved.write(block * block_bytes, page_bytes), "P10");
  site.cluster.array().clear_faults();
  site.await_mending();
  site.finish({});
}

// Every kind of page is unreadable or misread for a while, by one host or by all.
SCENARIO(a_passing_fault_in_reading_harms_nothing) {
  Site site(seed);
  const Geometry& geometry = site.geometry;
  const FileIndex theirs = site.theirs->id().index;
  const auto sectors = std::to_array<Sector>(
      {superblock_address, site.region_of(*site.theirs), geometry.lease(theirs),
       geometry.lease(site.base->id().index), geometry.directory({0}),
       geometry.directory(site.locked->id().index), geometry.xattrs(theirs)});
  Dice dice(seed);
  for (Sector sector : sectors) {
    site.page = mend::page_of(sector);
    const Duration lasts = 500ms * (1 + dice.below(12));
    site.cluster.note_damage(site.page);
    site.referee.note_all_stalled(2min);
    site.faults.fail_commands({dice.pick({medium_error, flip_bit}),
                               {dice.pick({"", "", "h1", "h2"}),
                                {},
                                {Operation::read},
                                {{site.page.value, page_sectors}}},
                               lasts});
    for (size_t host : {2, 1, 0}) {
      site.begin([](Volume* volume, FileId file) -> Task<Status> {
        (void)co_await volume->lookup(root_directory, "base");
        (void)co_await volume->list_xattrs(file);
        co_return ok();
      }(&site.cluster.volume(host), site.theirs->id()));
    }
    site.cluster.run_for(lasts + 1s);
    if (sector != geometry.xattrs(theirs)) site.await_mending();
    site.require_refusal(2, "theirs");
    site.require_refusal(0, "base");
    site.require_its_lock();
    site.populate(*site.theirs, 2, 1 + dice.below(3));
  }
  site.finish();
}

// Host 0 mends, and stops at one of its steps: for good, or until the others have gone on.
SCENARIO(a_mender_may_stop_at_any_step) {
  Site site(seed);
  const Geometry& geometry = site.geometry;
  Dice dice(seed);
  const Sector sector =
      dice.pick<Sector>({site.region_of(*site.theirs), geometry.lease(site.theirs->id().index),
                         geometry.lease(site.base->id().index), geometry.directory({0}),
                         geometry.directory(site.locked->id().index)});
  site.must(site.client(2).list(root_directory));  // so that no name dies with the mender
  site.strike(sector, all_harms[dice.below(3)]);
  site.referee.note_all_stalled(2min);
  Life& mender = site.life(0);
  const uint64_t manner = dice.below(4);
  site.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        return &life == &mender && command.operation != Operation::read &&
               !command.ranges.empty() && command.ranges.front().overlaps({site.page.value, 8});
      },
      dice.one_in(3) ? 0 : dice.below(24),
      [&](Life& life, const san::CommandView& command) {
        const Duration lasts = 1s * (1 + dice.below(12));
        if (manner == 0) site.faults.later(1ms, [&] { site.faults.crash(mender); });
        if (manner == 1) site.faults.later(1ms, [&, lasts] { site.faults.pause(mender, lasts); });
        return site.faults.hold(life, command.id, dice.pick({hold_in_fabric, hold_inside}), lasts);
      });
  auto mend = [](Life* life) -> Task<Status> {
    co_await life->runtime().yield();
    (void)co_await life->volume().mend();
    co_return ok();
  };
  site.begin(mend(&mender));
  site.cluster.run_for(100ms * dice.below(30));
  site.begin(mend(&site.life(2)));
  for (uint64_t block = 2; block < 18; ++block) {
    site.populate(*site.theirs, block, 1);
    site.require_refusal(2, "theirs");
    site.cluster.run_for(1s);
  }
  site.await_mending();
  site.require_refusal(2, "base");
  site.use_names(2);
  site.finish();
}

}  // namespace
}  // namespace atsfs::sim::mending
