// What a host leaves behind when the array fails some of its commands, and then works again.
#include "layout/pages.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using san::Operation;

// A host that loses its path sends again every write that it has not flushed.
void reconnect(Stage& stage, Life& life) {
  stage.faults.drop_connections(life, std::nullopt);
  stage.cluster.run_for(1s);
}

template <typename T>
void must_fail(Stage& stage, Task<Result<T>> request) {
  require(!stage.cluster.run(std::move(request)), "progress", "the fault missed its request");
}

// One claim of a rename, by the seed, reaches the cache and fails before its FUA is done.
void rename_with_a_cached_claim(uint64_t seed, san::Effect failure, bool cuts_before_the_flush) {
  Stage stage(small_cluster(seed, 2));
  stage.close(stage.create(0, "old"));
  stage.cluster.run_for(3s);
  const Geometry& geometry = stage.cluster.geometry();
  stage.referee.note_failing_commands();
  uint64_t claims = 0;
  const uint64_t chosen = 1 + seed % 4;
  auto cut = [&] { stage.faults.power_cut({san::PowerCut::Loss::everything}); };
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) -> san::Treatment {
    if (command.operation == Operation::flush && claims >= chosen &&
        std::exchange(cuts_before_the_flush, false)) {
      stage.faults.later(1ms, cut);
      return {hold_inside};
    }
    const bool is_a_claim = command.operation == Operation::compare_and_write &&
                            command.ranges.front().first >= geometry.file_table.value;
    if (!is_a_claim || ++claims != chosen) return {};
    return {.effect = failure, .lacks_fua = true};
  };
  stage.must(stage.client(0).rename(in_root("old"), in_root("new"), RenameMode::replace));
  stage.cluster.intercept = nullptr;
  cut();
  stage.close(stage.open(1, "new"));
  stage.finish();
}

SCENARIO(a_claim_that_was_cut_off_is_made_durable) {
  rename_with_a_cached_claim(seed, abort_late, false);
}

SCENARIO(a_claim_that_failed_is_not_lost_before_its_flush) {
  rename_with_a_cached_claim(seed, fail_late, true);
}

SCENARIO(half_a_zeroing_does_not_outlive_the_region) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.unmap_zeroes = false;  // so each run of blocks takes a command of its own
  Stage stage(options);
  const Geometry& geometry = stage.cluster.geometry();
  stage.referee.note_scarcity();
  CheckedFile &full = stage.create(0, "full"), &image = stage.create(1, "image");
  stage.populate(full, 0, geometry.data_blocks());

  stage.referee.note_failing_commands();
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    bool fails = &life == &stage.life(0) && command.operation == Operation::write_same &&
                 geometry.offset_in_region(Block(command.ranges.front().first / block_sectors)) > 0;
    return fails ? san::Treatment{medium_error} : san::Treatment{};
  };
  for (uint64_t block : {0, 2}) {
    stage.must(full.zero(block * block_bytes, block_bytes, ZeroMode::punch, true));
  }
  stage.cluster.run_for(stage.window());
  must_fail(stage, full.write(0, page_bytes));

  stage.populate(image, 0, 2);
  reconnect(stage, stage.life(0));
  stage.must(image.verify());
  stage.cluster.intercept = nullptr;
  stage.finish();
}

// Heartbeats carry FUA, so they go on, and the host's patience runs out.
void fill_the_journal_in_a_stall_of_flushes(Stage& stage, CheckedFile& image) {
  stage.faults.hinder(stage.life(0), {hold_inside, {.operations = {Operation::flush}}, 90s});
  const Duration began = stage.cluster.world().elapsed();
  for (uint64_t page = 0; page < 2 * stage.cluster.geometry().journal_capacity; ++page) {
    stage.must(image.truncate(block_bytes + page * page_bytes), "P8");
  }
  require(stage.cluster.world().elapsed() > began + 80s, "progress", "the journal never filled");
  stage.finish();
}

SCENARIO(a_full_journal_outwaits_a_stall_of_flushes) {
  Stage stage(small_cluster(seed, 1));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  fill_the_journal_in_a_stall_of_flushes(stage, image);
}

SCENARIO(so_it_does_after_a_checkpoint_that_failed) {
  Stage stage(small_cluster(seed, 1));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.cluster.run_for(3s);
  stage.must(image.truncate(2 * block_bytes));
  stage.referee.note_failing_commands();
  const Geometry& geometry = stage.cluster.geometry();
  int failures = 0;
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) -> san::Treatment {
    const bool writes_a_root = command.operation == Operation::write &&
                               command.ranges.front().first >= geometry.root_table.value &&
                               command.ranges.front().first < geometry.directory_table.value;
    if (!writes_a_root) return {};
    ++failures;
    return {medium_error};
  };
  stage.wait_until([&] { return failures == 2; }, "the checkpoint fails");
  stage.cluster.intercept = nullptr;
  fill_the_journal_in_a_stall_of_flushes(stage, image);
}

SCENARIO(half_a_scrub_does_not_outlive_the_lease) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.write_same_limit = 256 * KiB;
  Stage stage(options);
  CheckedFile& first = stage.create(0, "image");
  stage.populate(first, 0, 1);
  stage.referee.note_failing_commands();
  stage.cluster.intercept = [](Life&, const san::CommandView& command) {
    const bool zeroes =
        command.operation == Operation::unmap || command.operation == Operation::write_same;
    const bool fails = zeroes && command.ranges.front().first % block_sectors != page_sectors;
    return fails ? san::Treatment{medium_error} : san::Treatment{};
  };
  must_fail(stage, first.truncate(100));
  stage.close(first);
  CheckedFile& second = stage.open(1, "image");
  must_fail(stage, second.write(0, page_bytes));
  stage.close(second);
  stage.cluster.intercept = nullptr;
  stage.faults.heal();

  CheckedFile& third = stage.open(0, "image");
  stage.populate(third, 0, 1);
  reconnect(stage, stage.life(1));
  stage.must(third.verify());
  stage.finish();
}

SCENARIO(half_a_replay_does_not_outlive_the_takeover) {
  Stage stage(small_cluster(seed, 3));
  stage.populate(stage.create(0, "image"), 10'000, 1);  // in a leaf, so a replay writes two pages
  stage.faults.crash(stage.life(0));

  Life* yielder = nullptr;
  auto is_write = [&](Life& life, const san::CommandView& command) {
    return command.operation == Operation::write && (!yielder || &life == yielder);
  };
  stage.referee.note_failing_commands();
  // The two copies of the leaf's new group come first, and are flushed.
  stage.tripwire.arm(is_write, 2 + 1, [&](Life& life, const san::CommandView&) {
    yielder = &life;
    return san::Treatment{medium_error};
  });
  stage.wait_for_recovery(stage.life(0));
  require(yielder != nullptr, "progress", "the fault missed the replay");

  stage.tripwire.arm(is_write, 0, [](Life&, const san::CommandView&) { return san::Treatment{}; });
  reconnect(stage, *yielder);
  require(stage.tripwire.is_armed(), "P2", "a recoverer wrote to a map after it had yielded");
  stage.finish();
}

SCENARIO(an_unreadable_slot_does_not_hide_a_reader) {
  Stage stage(small_cluster(seed, 2));
  stage.close(stage.create(0, "image"));
  const Sector slot = stage.cluster.geometry().slot(stage.life(1).volume().incarnation().slot);
  stage.faults.fail_commands({medium_error, {"h0", {}, {Operation::read}, {{slot.value, 1}}}});
  stage.must(stage.life(1).unmount());
  stage.mount(1);
  stage.must(stage.open(1, "image").set_access(Access::shared));
  require(!stage.cluster.run(stage.open(0, "image").set_access(Access::exclusive)), "P4",
          "a writer got past a reader");
  stage.finish();
}

SCENARIO(a_reader_outlives_a_failed_read_of_its_map) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.must(image.set_access(Access::exclusive));
  stage.must(image.set_access(Access::shared));
  const Sector inode = stage.cluster.geometry().inode(image.id().index);
  stage.faults.fail_commands({medium_error, {"h0", {}, {Operation::read}, {{inode.value, 1}}}});
  must_fail(stage, image.set_access(Access::exclusive));
  stage.faults.heal();
  stage.must(image.read(0, KiB));
  stage.finish();
}

// The next claim among `sectors` wins, its reply is lost, and its record cannot be read back.
void hide_next_claim(Stage& stage, san::SectorRange sectors) {
  stage.referee.note_failing_commands();
  stage.cluster.intercept = [sectors, claimed = std::optional<uint64_t>()](
                                Life&, const san::CommandView& command) mutable {
    if (command.ranges.empty()) return san::Treatment{};
    const uint64_t first = command.ranges.front().first;
    if (claimed) return first == claimed ? san::Treatment{medium_error} : san::Treatment{};
    const bool is_among = first - sectors.first < sectors.count;
    if (command.operation != Operation::compare_and_write || !is_among) return san::Treatment{};
    claimed = first;
    return san::Treatment{lose_reply};
  };
}

void stop_hiding(Stage& stage) {
  stage.cluster.run_for(stage.window());
  stage.cluster.intercept = nullptr;
  stage.cluster.run_for(stage.window());
}

// Every read of h0's is answered NOT READY for a while, from any port and of any sector.
void end_hiding_in_an_outage(Stage& stage) {
  stage.cluster.intercept = nullptr;
  stage.faults.fail_commands({port_failure, {"h0", {}, {Operation::read}}});
  stage.cluster.run_for(stage.window());
  stage.faults.heal();
  stage.cluster.run_for(stage.window());
}

// It begins at each of the takeover's first reads in turn.
SCENARIO(a_takeover_outlasts_an_outage) {
  for (uint64_t spared = 0; spared < 24; ++spared) {
    Stage stage(small_cluster(seed, 2));
    stage.populate(stage.create(1, "image"), 10'000, 2);
    const uint64_t slot =
        stage.cluster.geometry().slot(stage.life(1).volume().incarnation().slot).value;
    stage.faults.crash(stage.life(1));
    stage.referee.note_failing_commands();
    std::optional<uint64_t> reads;  // since the takeover began
    stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
      if (!reads && command.operation == Operation::compare_and_write &&
          command.ranges.front().first == slot)
        reads = 0;
      const bool fails = reads && command.operation == Operation::read && ++*reads > spared;
      return fails ? san::Treatment{port_failure} : san::Treatment{};
    };
    stage.wait_until([&] { return reads > spared; }, "the outage");
    stop_hiding(stage);
    stage.wait_for_recovery(stage.life(1));
    stage.finish();
  }
}

void win_a_lease_unawares(uint64_t seed, void (&stop)(Stage&)) {
  for (Access access : {Access::exclusive, Access::shared}) {
    Stage stage(small_cluster(seed, 2));
    stage.close(stage.create(0, "image"));
    CheckedFile& image = stage.open(0, "image");
    hide_next_claim(stage, {stage.cluster.geometry().lease(image.id().index).value, 1});
    must_fail(stage, image.set_access(access));
    stop(stage);
    stage.must(stage.open(1, "image").write(0, page_bytes));
    stage.finish();
  }
}

SCENARIO(a_lease_won_unawares_is_given_back) { win_a_lease_unawares(seed, stop_hiding); }

SCENARIO(a_lease_won_unawares_is_given_back_after_an_outage) {
  win_a_lease_unawares(seed, end_hiding_in_an_outage);
}

// The claim wins, but a peer has changed the record by the time that it is read back.
SCENARIO(a_lease_won_behind_a_miscompare_is_given_back) {
  Stage stage(small_cluster(seed, 2));
  stage.close(stage.create(0, "image"));
  CheckedFile& image = stage.open(0, "image");
  const Sector lease = stage.cluster.geometry().lease(image.id().index);
  stage.referee.note_failing_commands();
  int claims = 0, reads_since = 0;
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    if (&life != &stage.life(0) || command.ranges.empty() ||
        command.ranges.front().first != lease.value) {
      return san::Treatment{};
    }
    if (command.operation == Operation::read) {
      return claims > 1 && ++reads_since > 1 ? san::Treatment{medium_error} : san::Treatment{};
    }
    if (++claims == 1) return san::Treatment{lose_reply};
    return stage.faults.hold(life, command.id, hold_in_fabric, 500ms);
  };
  const auto& locked = stage.begin(image.set_access(Access::exclusive));
  stage.wait_until([&] { return claims == 2; }, "the claim is sent again");
  stage.must(stage.life(1).volume().handoff(image.id(), "", HandoffMode::name_only));
  stage.wait_until([&] { return locked.has_value(); }, "the lock has returned");
  require(!*locked, "progress", "the fault missed its request");
  stop_hiding(stage);
  stage.must(stage.open(1, "image").write(0, page_bytes));
  stage.finish();
}

SCENARIO(a_reader_made_unawares_by_a_release_is_given_back) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.set_access(Access::exclusive));
  hide_next_claim(stage, {stage.cluster.geometry().lease(image.id().index).value, 1});
  must_fail(stage, image.set_access(Access::shared));
  must_fail(stage, image.set_access(Access::none));
  stop_hiding(stage);
  stage.must(stage.open(1, "image").write(0, page_bytes));
  stage.finish();
}

// Host 0 still counts the lease as its own, and must not answer from the map that went with it.
SCENARIO(a_read_after_a_release_that_won_unawares_sees_the_next_writer) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.set_access(Access::exclusive));
  stage.populate(image, 0, 2);
  hide_next_claim(stage, {stage.cluster.geometry().lease(image.id().index).value, 1});
  must_fail(stage, image.set_access(Access::none));
  stage.cluster.intercept = [&, hide = stage.cluster.intercept](Life& life, auto& command) {
    return &life == &stage.life(0) ? hide(life, command) : san::Treatment{};
  };
  CheckedFile& next = stage.open(1, "image");
  stage.must(next.truncate(0));
  stage.populate(next, 2, 2);
  stage.close(next);
  stage.cluster.intercept = nullptr;
  stage.must(stage.open(0, "image").verify(), "P10");
  stage.finish();
}

Task<Status> create_and_close(Client& client, Place place) {
  CO_ASSIGN(SharedFile file, co_await client.create(place));
  co_return co_await file->close();
}

SCENARIO(a_failed_read_does_not_let_a_create_past_rmdir) {
  Stage stage(small_cluster(seed, 2));
  const Geometry& geometry = stage.cluster.geometry();
  const FileId directory = stage.must(stage.client(0).make_directory(in_root("directory")));
  // The remover has found it empty by the time that it locks its name.
  auto locks_its_name = [&](Life&, const san::CommandView& command) {
    return command.operation == Operation::compare_and_write &&
           command.ranges.front().first == geometry.directory(root_directory.index).value;
  };
  stage.tripwire.arm(locks_its_name, 0, [&](Life& life, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, hold_in_fabric, 1500ms);
  });
  const auto& removed = stage.begin(stage.client(0).remove_directory(in_root("directory")));
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the remover is held");

  auto reads_its_records = [&](Life& life, const san::CommandView& command) {
    return &life == &stage.life(1) && command.operation == Operation::read &&
           command.ranges.front().first == geometry.lease(directory.index).value &&
           command.ranges.front().count == 2;
  };
  stage.referee.note_failing_commands();
  stage.tripwire.arm(reads_its_records, 0,
                     [](Life&, const san::CommandView&) { return san::Treatment{medium_error}; });
  const auto& created = stage.begin(create_and_close(stage.client(1), {directory, "file"}));
  stage.wait_until([&] { return removed && created; }, "both have returned");
  require(!stage.tripwire.is_armed(), "progress", "the fault missed the create");
  require(!*removed || !*created, "P10", "a file was made in a directory that was removed");
  stage.finish();
}

SCENARIO(a_file_made_or_unlinked_unawares_is_freed) {
  for (bool unlinks : {false, true}) {
    Stage stage(small_cluster(seed, 2));
    const Geometry& geometry = stage.cluster.geometry();
    CheckedFile& image = stage.create(0, "image");
    const Sector inode = geometry.inode(image.id().index);
    stage.populate(image, 0, 1);
    stage.close(image);
    if (unlinks) {
      hide_next_claim(stage, {inode.value, 1});
      must_fail(stage, stage.client(0).unlink(in_root("image")));
    } else {
      hide_next_claim(stage, {geometry.file_table.value, 2 * geometry.files});
      must_fail(stage, stage.client(0).create(in_root("other")));
    }
    stop_hiding(stage);
    stage.finish();
  }
}

void lock_a_name_unawares(uint64_t seed, void (&stop)(Stage&)) {
  Stage stage(small_cluster(seed, 2));
  hide_next_claim(stage, {stage.cluster.geometry().directory(root_directory.index).value, 1});
  must_fail(stage, stage.client(0).create(in_root("image")));
  stop(stage);
  stage.create(1, "image");
  stage.finish();
}

SCENARIO(a_name_locked_unawares_is_unlocked) { lock_a_name_unawares(seed, stop_hiding); }

SCENARIO(a_name_locked_unawares_is_unlocked_after_an_outage) {
  lock_a_name_unawares(seed, end_hiding_in_an_outage);
}

void win_a_region_unawares(uint64_t seed, void (&stop)(Stage&)) {
  Stage stage(small_cluster(seed, 2));
  const Geometry& geometry = stage.cluster.geometry();
  stage.referee.note_scarcity();
  stage.cluster.run_for(stage.window());
  hide_next_claim(stage, {geometry.region_table.value, geometry.regions});
  stage.populate(stage.create(0, "image"), 0, geometry.region_blocks + 1);
  stop(stage);
  stage.populate(stage.create(1, "rest"), 0, geometry.data_blocks() - geometry.region_blocks - 1);
  stage.finish();
}

SCENARIO(a_region_won_unawares_is_given_back) { win_a_region_unawares(seed, stop_hiding); }

SCENARIO(a_region_won_unawares_is_given_back_after_an_outage) {
  win_a_region_unawares(seed, end_hiding_in_an_outage);
}

// The journal must keep what the region's record lacks, so this host's growth has to stop. It loses
// nothing, its overwrites and its peers go on, and it resumes when the sector does.
SCENARIO(a_region_that_cannot_be_written_stops_only_its_owners_growth) {
  ClusterOptions options = small_cluster(seed, 2);
  options.format.journal_bytes = 16 * journal_bytes_per_page;
  fit_array(options, 16);
  Stage stage(options);
  const Geometry& geometry = stage.cluster.geometry();
  CheckedFile& image = stage.create(0, "image");
  stage.cluster.run_for(stage.window());
  stage.faults.fail_commands({medium_error,
                              {"h0",
                               {},
                               {Operation::compare_and_write},
                               {{geometry.region_table.value, geometry.regions}}}});
  stage.populate(image, 0, 1);
  Status grown;
  for (uint64_t step = 0; grown && step <= geometry.journal_capacity; ++step) {
    grown = stage.cluster.run(image.append(100));
  }
  require(failed_with(grown, Code::not_ready), "P2", "the tail has passed an unwritten region");
  stage.populate(image, 0, 1);
  stage.populate(stage.create(1, "other"), 0, 8);
  stage.faults.heal();
  stage.populate(image, 1, 8);
  stage.finish();
}

// Damage is taken to last: whoever meets it stops trying, say to unlock a name.
SCENARIO(one_flipped_bit_among_read_errors_is_not_damage) {
  Stage stage(small_cluster(seed, 1));
  stage.close(stage.create(0, "image"));
  const Sector bucket = stage.cluster.geometry().directory(root_directory.index);
  stage.referee.note_failing_commands();
  stage.cluster.intercept = [&, reads = 0](Life&, const san::CommandView& command) mutable {
    if (command.ranges.empty() || command.ranges.front().first != bucket.value)
      return san::Treatment{};
    return san::Treatment{++reads == 3 ? flip_bit : medium_error};
  };
  require(failed_with(stage.cluster.run(stage.client(0).lookup(in_root("image"))), Code::io), "P8",
          "an intact record was reported as damaged");
  stage.cluster.intercept = nullptr;
  stage.finish();
}

SCENARIO(an_unfinished_sweep_outlives_its_host) {
  Stage stage(small_cluster(seed, 3));
  stage.must(stage.life(2).unmount());
  CheckedFile& orphan = stage.create(1, "image");
  stage.populate(orphan, 0, 1);
  stage.must(stage.client(1).unlink(in_root("image")));
  stage.faults.crash(stage.life(1));
  stage.wait_for_recovery(stage.life(1));
  const Sector lease = stage.cluster.geometry().lease(orphan.id().index);
  stage.faults.fail_commands({medium_error, {"h0", {}, {Operation::read}, {{lease.value, 1}}}});
  stage.cluster.run_for(stage.window());
  stage.must(stage.life(0).unmount());
  stage.mount(2);
  stage.finish();
}

SCENARIO(a_passing_read_error_does_not_condemn_a_file) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.faults.crash(stage.life(0));
  const PageAddress root = root_address(stage.cluster.geometry(), image.id().index);
  SectorBytes torn;
  torn.fill(0x5A);
  stage.cluster.array().poke(root.copies[0], torn);
  stage.faults.fail_commands({medium_error,
                              {"h1", {}, {Operation::read}, {{root.copies[1].value, 1}}},
                              2 * stage.window()});
  stage.wait_for_recovery(stage.life(0));
  stage.cluster.run_for(2 * stage.window());
  stage.must(stage.open(1, "image").verify(), "P1");
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
