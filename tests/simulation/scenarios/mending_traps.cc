// Mending beside a second fault, and beside damage that is not what it seems.
#include "claim/damage_watch.h"
#include "image/image.h"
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

// Only a mender puts a lease where there was none.
std::optional<LeaseRecord> as_mended_by(const san::CommandView& command, const Geometry& geometry,
                                        Sector lease) {
  if (command.operation != Operation::compare_and_write) return std::nullopt;
  const auto next =
      decode<LeaseRecord>(std::span(command.request.data).last(sector_bytes), geometry, lease);
  const bool was_whole =
      is_record_of(std::span(command.request.data).first(sector_bytes), geometry, lease);
  return next && !was_whole ? std::optional(next->record) : std::nullopt;
}

// The first checkpoint changes the lease behind its holder's copy.
SCENARIO(a_lease_that_was_released_while_damaged_is_mended_as_free) {
  Site site(seed);
  CheckedFile& file = site.create(0, "new");
  site.populate(file, 0, 1);
  site.must(file.handle().publish());
  const Sector lease = site.geometry.lease(file.id().index);
  site.referee.note_failing_commands();
  site.strike(lease, Harm::noise);
  site.cluster.intercept = [&](Life&, const san::CommandView& command) {
    const bool is_hit = command.operation == Operation::compare_and_write &&
                        command.ranges.front().first == lease.value;
    return is_hit ? san::Treatment{medium_error} : san::Treatment{};
  };
  site.close(file);
  site.cluster.intercept = [&](Life&, const san::CommandView& command) {
    const std::optional<LeaseRecord> mended = as_mended_by(command, site.geometry, lease);
    require(!mended || !mended->writer, "P5", "the lease was mended as held");
    return san::Treatment{};
  };
  site.await_mending();
  site.must(site.open(1, "new").set_access(Access::exclusive), "P5");
}

// Its holder has answered the mender, whose last command outlasts the release's wait for it.
void release_behind_the_mender(Site& site, Access held,
                               const std::function<void(CheckedFile&)>& release) {
  CheckedFile& file = site.create(0, "new");
  if (held != Access::none) site.must(file.set_access(Access::exclusive));
  site.populate(file, 0, 1);
  if (held == Access::shared) site.must(file.set_access(held));
  const Sector lease = site.geometry.lease(file.id().index);
  HostSession& mender = site.theirs->handle().image().context().session;
  const Duration delay = 8 * mender.patience();
  site.referee.note_failing_commands();
  site.strike(lease, Harm::noise);
  bool is_held_up = false;
  site.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    if (!as_mended_by(command, site.geometry, lease)) return san::Treatment{};
    is_held_up = true;
    return site.faults.hold(life, command.id, hold_in_fabric, delay);
  };
  mender.damage_watch()->report(lease);
  site.wait_until([&] { return is_held_up; }, "the mender writes the lease");
  release(file);
  site.cluster.intercept = nullptr;
  site.await_mending();
  site.cluster.run_for(delay);
}

SCENARIO(a_lease_that_is_mended_as_held_after_its_release_is_given_back) {
  Site site(seed);
  release_behind_the_mender(site, Access::none, [&](CheckedFile& file) { site.close(file); });
  site.must(site.open(1, "new").set_access(Access::exclusive), "P5");
}

SCENARIO(a_reader_that_leaves_behind_the_mender_lets_writers_in) {
  Site site(seed);
  release_behind_the_mender(site, Access::shared, [&](CheckedFile& file) { site.close(file); });
  site.must(site.open(1, "new").set_access(Access::exclusive), "P5");
}

SCENARIO(a_reader_that_leaves_a_damaged_lease_lets_writers_in) {
  Site site(seed);
  CheckedFile& file = site.create(0, "new");
  site.must(file.set_access(Access::exclusive));
  site.must(file.set_access(Access::shared));
  site.referee.note_failing_commands();
  site.strike(site.geometry.lease(file.id().index), Harm::noise);
  site.close(file);
  site.await_mending();
  site.must(site.open(1, "new").set_access(Access::exclusive), "P5");
}

void require_a_reader(Site& site) {
  require(
      failed_with(site.cluster.run(site.open(1, "new").set_access(Access::exclusive)), Code::busy),
      "P4", "a writer was let in beside a reader");
}

SCENARIO(a_writer_that_turns_reader_behind_the_mender_keeps_writers_out) {
  Site site(seed);
  release_behind_the_mender(site, Access::exclusive,
                            [&](CheckedFile& file) { site.must(file.set_access(Access::shared)); });
  require_a_reader(site);
}

SCENARIO(a_writer_that_turns_reader_of_a_damaged_lease_keeps_writers_out) {
  Site site(seed);
  CheckedFile& file = site.create(0, "new");
  site.populate(file, 0, 1);
  site.must(file.handle().publish());
  site.must(file.set_access(Access::exclusive));
  site.referee.note_failing_commands();
  site.strike(site.geometry.lease(file.id().index), Harm::noise);
  site.must(file.set_access(Access::shared));
  site.await_mending();
  require_a_reader(site);
}

SCENARIO(a_mended_inode_never_has_rights_that_were_taken_away) {
  for (const bool is_seen : {true, false}) {
    Site site(seed);
    const FileId file = site.base->id();
    site.must(site.cluster.volume(0).change_attributes(file, {.mode = 0666, .user = 7}));
    site.must(site.cluster.volume(1).attributes(file));
    site.must(site.cluster.volume(0).change_attributes(file, {.mode = 0640, .user = 8}));
    if (is_seen) site.must(site.cluster.volume(1).attributes(file));
    require(site.must(site.cluster.volume(1).list_xattrs(file)).empty(), "P10", "the date shows");
    site.faults.crash(site.life(0));
    site.strike(site.geometry.inode(file.index), Harm::noise);
    const Ownership mended = site.must(site.cluster.volume(1).attributes(file)).ownership;
    require(mended.mode == (is_seen ? 0640 : 0600) && mended.user == (is_seen ? 8 : 0), "P10",
            "it has mode {:o} and user {}", mended.mode, mended.user);
    site.must(site.base->verify());
  }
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

// Host 0 has seen the inode only under a name that it has lost since, and host 1 leaves no copy.
SCENARIO(an_outdated_copy_is_no_reason_to_write_over_a_page_that_may_come_back) {
  Stage site(with_menders(seed));
  CheckedFile& made = site.create(0, "first");
  const FileId file = made.id();
  site.populate(made, 0, 1);
  site.close(made);
  const Geometry& geometry = site.cluster.geometry();
  const san::SectorRange notes{geometry.xattrs(file.index).value, xattr_sectors_per_file};
  site.faults.fail_commands({medium_error, {"h1", {}, {Operation::compare_and_write}, notes}});
  site.must(site.client(1).rename(in_root("first"), in_root("image"), RenameMode::no_replace));
  require(site.cluster.unmount(1).has_value(), "progress", "an unmount failed");
  const san::SectorRange page{mend::page_of(geometry.inode(file.index)).value, page_sectors};
  site.referee.note_all_stalled(30s);
  site.faults.fail_commands({medium_error, {{}, {}, {Operation::read}, page}, 8s});
  std::ignore = site.cluster.run(site.client(0).lookup(in_root("image")));
  site.cluster.run_for(15s);
  site.must(site.client(0).lookup(in_root("image")), "P10");
  site.finish();
}

// The caller is passed over while it is paused. It has the lowest slot, so it leads again when it
// comes back, and by then its peers can read the page.
SCENARIO(a_mender_goes_on_after_a_peer_has_made_its_page_readable) {
  Site site(seed);
  size_t caller = 0;
  while (site.cluster.volume(caller).incarnation().slot != SlotIndex{0}) ++caller;
  site.strike(site.geometry.directory(root_directory.index), Harm::unreadable);
  auto look_up = [](Client& client) -> Task<Status> {
    CO_TRY(co_await client.lookup(in_root("spare0")));
    co_return ok();
  };
  const auto& first = site.begin(look_up(site.client(caller)));
  const Sector slot = site.geometry.slot({0});
  auto has_called = [&] {
    SectorBytes bytes;
    site.cluster.array().peek(slot, bytes);
    return decode<SlotRecord>(bytes, site.geometry, slot)->record.bulletin.call.number != 0;
  };
  site.wait_until(has_called, "a host calls");
  site.cluster.run_for(20ms);
  site.faults.pause(site.life(caller), site.window() * 2 / 3);
  const auto& second = site.begin(look_up(site.client((caller + 1) % 3)));
  site.wait_until([&] { return first && second; }, "the lookups return");
  require(*first && *second, "P8", "a lookup failed");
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

// The slots are destroyed before the restart can end its predecessor, whose journal is therefore
// replayed a second time, under an image that has been written since.
SCENARIO(a_second_replay_spares_what_a_restart_has_adopted) {
  Site site(seed);
  Life& dead = site.life(0);
  const FileId id = site.ours->id();
  site.populate(*site.ours, 3, 2);
  site.must(site.ours->zero(0, block_bytes, ZeroMode::punch, true));
  site.cluster.machine(0).mount.inherited_files.push_back({id, dead.volume().lineage()});
  const Incarnation victim = dead.volume().incarnation();
  site.faults.crash(dead);
  auto writes_its_event = [&](Life&, const san::CommandView& command) {
    return command.operation == Operation::compare_and_write &&
           command.ranges.front().first == site.geometry.event(victim).value;
  };
  site.tripwire.arm(writes_its_event, 0, [&](Life& life, const san::CommandView& command) {
    site.faults.later(0s, [&] { site.strike(site.geometry.slot(victim.slot), Harm::noise); });
    return site.faults.hold(life, command.id, hold_in_fabric, 1ms);
  });
  site.mount(0);
  site.cluster.machine(0).mount.inherited_files.clear();
  require(site.cluster.volume(0).adopted(id).writer, "progress", "nothing was adopted");
  site.referee.file(id).leases.note_adopted(dead.fate, site.referee.now());
  CheckedFile& image = site.open(0, "ours");
  site.must(image.set_access(Access::exclusive));
  site.cluster.run(site.cluster.volume(0).end_adoption());
  site.must(image.zero(3 * block_bytes, block_bytes, ZeroMode::punch, true));
  site.populate(image, 0, 1);
  require(!dead.fate.recovered.has_come(), "progress", "the first takeover was finished");
  site.wait_for_recovery(dead);
  site.await_mending();
  site.must(image.verify(), "P1");
  site.finish();
}

SCENARIO(a_routine_sweep_frees_what_a_late_mending_has_left) {
  Site site(seed);
  const Sector region = site.region_of(*site.ours);
  site.close(*site.ours);
  require(site.cluster.unmount(0).has_value(), "progress", "an unmount failed");
  site.strike(region, Harm::noise);
  const san::SectorRange beside{site.page.value + page_sectors, page_sectors};
  site.faults.fail_commands({medium_error, {{}, {}, {Operation::read}, beside}, 10s});
  site.must(site.client(1).unlink(in_root("ours")));
  site.cluster.run_for(15s);
  site.must(site.cluster.volume(1).mend());
  site.cluster.run_for(10min);
  require(require_consistent(site.cluster).orphans == 0, "P5", "the file was never freed");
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

Task<Status> churn(Site* site, CheckedFile* file, Dice dice, const bool* goes_on) {
  while (*goes_on) {
    const uint64_t offset = dice.below(24) * block_bytes;
    CO_TRY(co_await (dice.one_in(3) ? file->zero(offset, block_bytes, ZeroMode::punch, true)
                                    : file->write(offset, page_bytes)));
    CO_TRY(co_await file->sync());
    co_await site->cluster.world().sleep(100ms);
  }
  co_return ok();
}

// A checkpoint that gives a region back must end, or its host could not answer the call.
SCENARIO(regions_that_change_hands_are_mended_at_once) {
  Site site(seed);
  Dice dice(seed);
  bool goes_on = true;
  site.begin(churn(&site, site.ours, Dice(seed * 2), &goes_on));
  site.begin(churn(&site, site.theirs, Dice(seed * 2 + 1), &goes_on));
  for (int round = 0; round < 4; ++round) {
    std::optional<Sector> region;
    site.tripwire.arm(
        [&](Life&, const san::CommandView& command) {
          return command.operation == Operation::compare_and_write &&
                 mend::kind_at(site.geometry, {command.ranges.front().first}) ==
                     mend::Kind::regions;
        },
        dice.below(12),
        [&](Life& life, const san::CommandView& command) {
          region = Sector{command.ranges.front().first};
          return site.faults.hold(life, command.id, hold_in_fabric, 5ms);
        });
    site.wait_until([&] { return region.has_value(); }, "a region is written");
    site.strike(*region, all_harms[dice.below(3)]);
    const Duration began = site.cluster.world().elapsed();
    site.must(site.cluster.volume(2).mend());
    require(site.cluster.world().elapsed() - began < 20s, "P9", "the mending was held up");
  }
  goes_on = false;
  site.finish();
}

// No heartbeat can name the new path before the page is healed.
SCENARIO(an_unreadable_slot_is_healed_through_a_new_path) {
  ClusterOptions options = with_menders(seed);
  options.hosts = options.paths = 1;
  options.kernel_paths = true;
  Stage stage(options);
  CheckedFile& image = stage.create(0, "image");
  const Sector page = stage.cluster.geometry().slot_table;
  stage.faults.remove_path(stage.cluster.machine(0), 1, 300ms, true);
  destroy(stage.referee, {page.value, page_sectors}, all_harms[0]);
  stage.cluster.run_for(1min);
  require(is_mended(stage.cluster, page), "progress", "sector {} was not mended", page);
  stage.populate(image, 0, 1);
  stage.finish();
}

// A lease with no holder may be rebuilt without its latest tickets, so it must be left as it was.
SCENARIO(leases_that_are_unreadable_for_less_than_a_grace_are_kept) {
  Site site(seed);
  CheckedFile& idle = site.open(0, "spare0");
  const Sector lease = site.geometry.lease(idle.id().index);
  site.close(idle);
  site.cluster.run_for(3s);
  SectorBytes before, after;
  site.cluster.array().peek(lease, before);
  site.cluster.note_damage(mend::page_of(lease));
  site.faults.fail_commands(
      {medium_error,
       {"", {}, {Operation::read}, {{mend::page_of(lease).value, page_sectors}}},
       site.cluster.options().format.deadlines().grace * 9 / 10});
  site.begin([](Volume* volume) -> Task<Status> {
    CO_TRY(co_await volume->mend());
    co_return ok();
  }(&site.cluster.volume(1)));
  site.cluster.run_for(3 * site.cluster.options().format.deadlines().grace);
  site.cluster.array().peek(lease, after);
  require(before == after, "progress", "a lease that came back was written over");
  site.finish();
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
