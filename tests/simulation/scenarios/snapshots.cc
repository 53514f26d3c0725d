// Snapshots on the holder: the cut, first writes over older data, the table's writer, and
// rollbacks.
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {
namespace {

SCENARIO(a_first_write_over_a_snapshot_takes_one_round_trip) {
  constexpr Duration round_trip = 10ms;
  ClusterOptions options = with_workers(seed);
  options.array.service_delay = {round_trip, round_trip};
  options.mount.pool_blocks = 8;
  SnapshotStage stage(options);
  for (const ThreadId thread : {the_core, ThreadId{1}}) {
    stage.must(stage.take(fmt::format("on{}", thread.value)));
    stage.image.use_thread(thread);
    auto expect = [&](int round_trips, uint64_t offset) {
      stage.cluster.run_for(stage.window());
      const Duration began = stage.cluster.world().elapsed();
      stage.must(stage.image.write(offset, page_bytes));
      const Duration took = stage.cluster.world().elapsed() - began;
      require(took / round_trip == round_trips, "progress", "a write at {} took {}", offset,
              format_duration(took));
    };
    expect(1, 0);           // it opens a version
    expect(1, page_bytes);  // which lacks this page
    expect(1, 0);
    expect(1, (2 + thread.value) * block_bytes);  // a hole
  }
  require(stage.verify(0, stage.image, "on0") && stage.verify(0, stage.image, "on1"), "P1", "lost");
  stage.finish();
}

SCENARIO(a_snapshot_waits_for_older_writes_and_holds_up_no_newer_one) {
  for (const ThreadId thread : {the_core, ThreadId{1}}) {
    SnapshotStage stage(with_workers(seed));
    stage.image.use_thread(thread);
    stage.must(stage.image.write(0, page_bytes));
    stage.hold_next_data_write(300ms);
    const auto& older = stage.begin(stage.image.write(0, page_bytes));
    stage.cluster.run_for(20ms);
    const auto& taken = stage.begin(stage.take("s"));
    stage.cluster.run_for(100ms);
    stage.must(stage.image.write(page_bytes, page_bytes));
    stage.must(stage.image.read(block_bytes, page_bytes));
    require(!older, "P9", "a request waited for a snapshot");
    stage.wait_until([&] { return taken.has_value(); }, "the snapshot is taken");
    require(stage.verify(0, stage.image, "s"), "P1", "there is no snapshot");
    stage.cluster.run_for(1s);
    stage.verify(0, stage.image, "s");
    stage.finish({});
  }
}

// The older version has a block, but the image reads nothing from it until that write has ended.
SCENARIO(a_new_version_hides_no_write_from_before_its_cut) {
  SnapshotStage stage(small_cluster(seed, 2));
  stage.must(stage.take("first"));
  Content& content = *stage.image.handle().image().content();
  stage.cluster.run_for(1s);
  JournalledMap& map = *content.map();
  while (!map.make_room_for_a_version({2}).value()) stage.cluster.run_for(1s);
  stage.cluster.run_for(1s);
  HeldRegion* region = stage.image.handle().image().context().pool.source();
  map.open({2}, {{1}, map.epochs().current(), {}, region->first_ready()}, region);

  stage.hold_next_data_write(500ms);
  const auto& older = stage.begin(stage.image.write(2 * block_bytes, page_bytes));
  stage.cluster.run_for(20ms);
  stage.begin(stage.take("second"));
  stage.cluster.run_for(20ms);
  stage.must(stage.image.write(2 * block_bytes + page_bytes, page_bytes));
  stage.wait_until([&] { return older.has_value(); }, "the older write has ended");
  stage.must(stage.image.verify());
  stage.finish({});
}

SCENARIO(a_first_write_is_answered_only_after_its_record) {
  for (const ThreadId thread : {the_core, ThreadId{1}}) {
    SnapshotStage stage(with_workers(seed));
    stage.must(stage.take("s"));
    stage.image.use_thread(thread);
    stage.must(stage.image.write(0, page_bytes));
    const auto tripwires = stage.cluster.intercept;
    stage.cluster.intercept = [&](Life& sender, const san::CommandView& command) {
      if (!writes_a(JournalPage::magic, command)) return san::Treatment{};
      return stage.faults.hold(sender, command.id, san::Effect::hold_in_fabric, 1h);
    };
    for (int write = 0; write < 2; ++write) {  // the second is an overwrite
      stage.begin(stage.image.write(page_bytes, page_bytes));
      stage.cluster.run_for(50ms);
    }
    stage.cluster.intercept = tripwires;
    stage.must(stage.crash_and_move_to(1).verify(), "P1");
    stage.finish({});
  }
}

SCENARIO(a_failed_first_write_leaves_the_older_data) {
  SnapshotStage stage(small_cluster(seed, 2));
  stage.must(stage.take("s"));
  stage.referee.note_failing_commands();
  stage.tripwire.arm([](Life&, const auto& command) { return writes_data(command); }, 0,
                     [](Life&, const san::CommandView&) { return refusal; });
  require(!stage.cluster.run(stage.image.write(0, page_bytes)), "progress", "it did not fail");
  stage.must(stage.image.verify());
  stage.finish({});
}

SCENARIO(a_misread_is_not_merged_into_a_first_write) {
  SnapshotStage stage(small_cluster(seed, 2));
  stage.must(stage.take("s"));
  const Sector older =
      first_sector(stage.image.handle().image().content()->root().entries[0].block());
  auto reads_it = [&](Life&, const san::CommandView& command) {
    return command.operation == san::Operation::read && command.ranges.front().first == older.value;
  };
  stage.tripwire.arm(reads_it, seed % 2, [](Life&, const san::CommandView&) {
    return san::Treatment{.effect = san::Effect::flip_bit};
  });
  stage.must(stage.image.write(sector_bytes, 100));
  require(!stage.tripwire.is_armed(), "progress", "nothing was misread");
  stage.must(stage.image.read(0, page_bytes));
  stage.finish({});
}

// A trim over a snapshot needs map blocks, and an overwrite a data block too.
SCENARIO(a_full_volume_refuses_changes_over_a_snapshot_until_it_has_room) {
  SnapshotStage stage(small_cluster(seed, 1));
  stage.referee.note_scarcity();
  stage.must(stage.take("s"));
  CheckedFile& ballast = stage.create(0, "ballast");
  stage.must(ballast.zero(0, require_consistent(stage.cluster).blocks.free * block_bytes,
                          ZeroMode::reserve, false));
  auto trim = [&] { return stage.image.zero(0, block_bytes, ZeroMode::punch, true); };
  require(failed_with(stage.cluster.run(trim()), Code::no_space) &&
              failed_with(stage.cluster.run(stage.image.write(0, page_bytes)), Code::no_space),
          "P7", "a change that needs space was not refused");
  stage.must(stage.image.truncate(block_bytes + 100), "P7");
  require(failed_with(stage.cluster.run(stage.image.truncate(2 * block_bytes)), Code::no_space),
          "P6", "a file grew over data that it had no room to hide");
  stage.must(ballast.truncate(0));
  stage.must(stage.image.truncate(4 * block_bytes), "P7");
  stage.must(trim(), "P7");
  stage.must(stage.image.verify());
  require(stage.verify(0, stage.image, "s"), "P1", "the snapshot is lost");
  stage.finish();
}

SCENARIO(a_crash_anywhere_in_a_snapshot_and_its_first_writes_loses_nothing) {
  auto act = [](SnapshotStage& stage, bool& is_taken) -> Task<Status> {
    CO_TRY(co_await stage.take("s"));
    is_taken = !stage.life(0).has_crashed();
    CO_TRY(co_await stage.image.write(100, page_bytes));
    CO_TRY(co_await stage.image.zero(block_bytes, page_bytes, ZeroMode::punch, true));
    co_return co_await stage.image.truncate(block_bytes + page_bytes + 100);
  };
  for (uint64_t step = 0;; ++step) {
    SnapshotStage stage(small_cluster(seed, 2));
    Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
    stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
    bool is_taken = false;
    stage.begin(act(stage, is_taken));
    const bool struck = interruption.wait(500ms);
    require(struck || step > 30, "progress", "it had only {} steps", step);
    CheckedFile& next = stage.crash_and_move_to(1);
    stage.must(next.truncate(4 * block_bytes));
    stage.must(next.verify(), "P1");
    require(stage.verify(1, next, "s") || !is_taken, "P1", "a snapshot was lost");
    stage.finish({});
    if (!struck) break;
  }
}

// The file ends within a MiB that the snapshot shares, so its scrub needs a version.
SCENARIO(a_restart_that_keeps_nothing_gives_back_a_file_with_snapshots) {
  SnapshotStage stage(small_cluster(seed, 2));
  stage.must(stage.take("first"));
  stage.must(stage.image.truncate(page_bytes));
  stage.must(stage.image.write(0, 2 * page_bytes));
  stage.must(stage.image.truncate(page_bytes));
  stage.must(stage.take("second"));
  stage.must(stage.image.reserve(3 * block_bytes, 1, true));
  stage.must(stage.image.reserve(block_bytes, 1, true));
  stage.faults.crash(stage.life(0));
  stage.cluster.machine(0).mount.inherited_files = {{stage.image.id(), {}}};
  const Life& heir = stage.cluster.start(0);
  stage.cluster.machine(0).mount.inherited_files.clear();
  stage.cluster.run_for(1min);
  require(heir.is_serving(), "P5", "the restart never ended");
  CheckedFile& next = stage.move_to(1);
  stage.must(next.truncate(4 * block_bytes));
  stage.must(next.verify(), "P1");
  stage.finish({});
}

SCENARIO(a_snapshot_that_failed_but_landed_is_whole) {
  SnapshotStage stage(small_cluster(seed, 2));
  stage.must(stage.take("first"));
  stage.populate(stage.image, 0, 1);
  stage.refuse_table_after(1);
  require(!stage.cluster.run(stage.take("doubtful")), "progress", "it did not fail");
  stage.populate(stage.image, 0, 1);
  require(stage.verify(1, stage.crash_and_move_to(1), "doubtful"), "progress", "it did not land");
  stage.finish({});
}

// Only the root says that the versions on both sides of that cut are to be merged.
SCENARIO(a_death_just_after_a_failed_snapshot_costs_no_space) {
  SnapshotStage stage(small_cluster(seed, 2));
  stage.must(stage.take("s"));
  stage.referee.note_failing_commands();
  stage.hold_next_data_write(20ms);
  stage.begin(stage.image.write(0, page_bytes));
  stage.cluster.run_for(5ms);
  stage.tripwire.arm(
      [](Life&, const auto& command) { return writes_a(SnapshotTable::magic, command); }, 0,
      [](Life&, const san::CommandView&) { return refusal; });
  const auto& taken = stage.begin(stage.take("t"));
  stage.cluster.run_for(5ms);
  stage.must(stage.image.write(page_bytes, page_bytes));
  stage.wait_until([&] { return taken.has_value(); }, "the snapshot has ended");
  require(!*taken, "progress", "it did not fail");
  stage.crash_and_move_to(1);
  stage.finish({});
}

// The first attempt could not write the root that names the table.
SCENARIO(a_death_in_the_second_attempt_at_a_first_snapshot_costs_no_space) {
  SnapshotStage stage(small_cluster(seed, 2));
  stage.referee.note_failing_commands();
  stage.tripwire.arm([](Life&, const auto& command) { return writes_a(RootPage::magic, command); },
                     0, [](Life&, const san::CommandView&) { return refusal; });
  require(!stage.cluster.run(stage.take("s")), "progress", "it did not fail");
  stage.hold_next_data_write(1h);
  stage.begin(stage.image.write(0, page_bytes));
  stage.begin(stage.take("t"));
  stage.cluster.run_for(20ms);
  stage.must(stage.image.write(page_bytes, page_bytes));
  stage.must(stage.crash_and_move_to(1).write(0, page_bytes));
  stage.finish({});
}

// The copy that lacks the snapshot is lost later. By then the other must lack it too.
SCENARIO(a_snapshot_that_was_half_removed_never_comes_back_overwritten) {
  SnapshotStage stage(small_cluster(seed, 3));
  stage.must(stage.take("s"));
  const PageAddress table = stage.image.handle().image().content()->root().table_address();
  stage.refuse_table_after(1);
  require(!stage.cluster.run(stage.remove("s")), "progress", "it did not fail");
  CheckedFile& next = stage.crash_and_move_to(1);
  stage.populate(next, 0, 2);
  stage.close(next);
  stage.cluster.array().poke(table.copies[0], Bytes(page_bytes));
  stage.verify(2, stage.move_to(2), "s");
  stage.finish({});
}

SCENARIO(a_reader_of_a_removed_snapshot_gets_no_later_data) {
  SnapshotStage stage(small_cluster(seed, 2));
  stage.must(stage.take("s"));
  CheckedFile& reader = stage.open(1, "image");
  require(stage.verify(1, reader, "s"), "P10", "a peer does not find the snapshot");
  stage.must(stage.remove("s"));
  stage.populate(stage.image, 0, 2);
  require(!stage.cluster.run(stage.snapshots.read(stage.life(1), reader, "s", 0)), "P6",
          "it was read");
  stage.finish({});
}

// One thread of a guest writes two disks in turn, on a worker, while both are snapshotted.
SCENARIO(a_group_of_snapshots_is_of_one_instant) {
  SnapshotStage stage(with_workers(seed));
  const std::array disks{&stage.image, &stage.create(0, "second")};
  std::vector<Content*> group;
  for (CheckedFile* disk : disks) {
    stage.must(disk->reserve(0, 4 * block_bytes, false));
    disk->use_thread({1});
    group.push_back(disk->handle().image().content().get());
  }
  auto write_in_turn = [](std::array<CheckedFile*, 2> both) -> Task<Status> {
    for (uint64_t page = 0; page < pages_per_block; ++page) {
      for (CheckedFile* disk : both)
        CO_TRY(co_await disk->write(2 * block_bytes + page * page_bytes, page_bytes));
    }
    co_return ok();
  };
  const auto& written = stage.begin(write_in_turn(disks));
  for (int round = 0; round < 8; ++round) {
    stage.cluster.run_for(3ms + round * 37us);
    const std::string name = std::to_string(round);
    stage.must(take_snapshots(group, name, {7}));
    std::vector<uint64_t> pages;
    for (Content* disk : group) {
      const SnapshotRow row = *disk->map()->epochs().table().find(name);
      Bytes bytes(block_bytes);
      const iovec into = as_iovec(bytes);
      stage.must(disk->read_snapshot(row, 2 * block_bytes, {&into, 1}));
      pages.push_back((bytes.size() - std::ranges::count(bytes, 0)) / page_bytes);
      require(row.members == 2 && row.request.value == 7, "P1", "a row does not show its group");
    }
    require(!written && pages[1] > 0, "progress", "the guest was not writing");
    require(pages[0] - pages[1] <= 1, "P1", "one disk has {} pages, and the other {}", pages[0],
            pages[1]);
  }
  stage.finish({});
}

SCENARIO(a_refused_snapshot_changes_nothing) {
  SnapshotStage stage(small_cluster(seed, 1));
  auto expect = [&](Code code, Task<Status> request) {
    require(failed_with(stage.cluster.run(std::move(request)), code), "progress", "no refusal {}",
            int(code));
  };
  expect(Code::invalid, stage.take("a/b"));
  expect(Code::not_found, stage.remove("none"));
  stage.must(stage.image.truncate(max_versioned_bytes + 1));
  expect(Code::too_large, stage.take("huge"));
  require(require_consistent(stage.cluster).blocks.in_maps == 0, "progress", "it took blocks");
  stage.must(stage.image.truncate(max_versioned_bytes));
  for (size_t count = 0; count < max_snapshots; ++count)
    stage.must(stage.take(std::to_string(count)));
  expect(Code::too_large, stage.take("more"));
  expect(Code::exists, stage.take("3"));
  expect(Code::too_large, stage.image.truncate(max_versioned_bytes + 1));
  expect(Code::too_large, stage.image.write(max_versioned_bytes, 1));
  stage.must(stage.image.write(max_versioned_bytes - 1, 1));
  stage.finish({});
}

SCENARIO(a_crash_anywhere_in_a_rollback_leaves_one_whole_disk) {
  for (const std::string target : {"long", "short"}) {
    for (uint64_t step = 0;; ++step) {
      RolledBackFile stage(seed);
      Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
      stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
      stage.begin(RolledBackFile::roll(*stage.file, target));
      const bool struck = interruption.wait(100ms);
      stage.tripwire.disarm();
      if (!struck) stage.must(stage.file->close());
      interruption.wait_for_recovery();
      const auto next = stage.must(stage.cluster.volume(1).open(stage.file->id()));
      stage.must(next->reserve(0, 0, true));  // which scrubs
      const Bytes found = stage.read_all(*next);
      auto is_with_zeros = [&](Bytes whole) {
        whole.resize(std::max(whole.size(), found.size()));
        return whole == found;
      };
      require(
          is_with_zeros(stage.contents[target]) || (struck && is_with_zeros(stage.contents[""])),
          "P1", "step {} of a rollback left neither disk", step);
      stage.roll_to_each_and_end(*next, 1);
      if (!struck) break;
    }
  }
}

SCENARIO(a_rollback_in_doubt_admits_no_request) {
  RolledBackFile stage(seed);
  int table_writes = 0;
  const auto tripwires = stage.cluster.intercept;
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
    return writes_a(SnapshotTable::magic, command) && ++table_writes > 1 ? refusal
                                                                         : san::Treatment{};
  };
  require(!stage.cluster.run(RolledBackFile::roll(*stage.file, "short")), "progress", "no failure");
  stage.cluster.intercept = tripwires;
  Bytes bytes(page_bytes, 0xFF);
  const iovec buffer = as_iovec(bytes);
  require(!stage.cluster.run(stage.file->write(0, {&buffer, 1})) &&
              !stage.cluster.run(stage.file->read(0, {&buffer, 1})),
          "P1", "a request went to a disk that may have been rolled back");
  stage.roll_to_each_and_end(*stage.file, 0);
}

}  // namespace
}  // namespace atsfs::sim
