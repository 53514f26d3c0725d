// Rules of order that random faults would rarely put to the test.
#include "layout/pages.h"
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"

namespace atsfs::sim {
namespace {

using enum san::PowerCut::Loss;

void die_in_a_power_cut(Stage& stage, size_t host, san::PowerCut::Loss loss) {
  stage.faults.crash(stage.life(host));
  stage.faults.power_cut({loss});
  stage.wait_for_recovery(stage.life(host));
}

SCENARIO(a_block_is_durably_zero_before_it_is_mapped) {
  ClusterOptions options = small_cluster(seed, 2);
  options.mount_all = false;
  Stage stage(options);
  const Geometry& geometry = stage.cluster.geometry();
  for (uint32_t block = 0; block < geometry.data_blocks(); ++block) {
    stage.cluster.array().poke(first_sector(geometry.first_data_block + block),
                               Bytes(3 * page_bytes, 0xEE));
  }
  for (size_t host : {0, 1}) stage.mount(host);
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.truncate(20 * block_bytes));  // or a scrub would hide the last block's end
  for (uint64_t block = 0; block < 20; ++block) {
    stage.must(image.write(block * block_bytes + page_bytes, page_bytes));
  }
  // The journal survives, and nothing else does.
  Bytes journals((geometry.region_table - geometry.journal_area) * sector_bytes);
  stage.cluster.array().peek(geometry.journal_area, journals);
  stage.cluster.array().poke(geometry.journal_area, journals);
  die_in_a_power_cut(stage, 0, everything);
  stage.finish();
}

SCENARIO(a_release_leaves_nothing_in_the_cache) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.must(image.publish());
  stage.populate(image, 1, 1);
  FileIndex index = image.id().index;
  stage.close(image);
  die_in_a_power_cut(stage, 0, everything);
  // At rest, either copy must be able to stand in for the other.
  Sector first_copy = root_address(stage.cluster.geometry(), index).copies[0];
  stage.cluster.array().poke(first_copy, Bytes(sector_bytes, 0xEE));
  CheckedFile& heir = stage.open(1, "image");
  stage.must(heir.verify());
  stage.populate(heir, 2, 1);
  stage.finish();
}

// An image whose next checkpoint changes two sectors of its root page, so that it can tear.
CheckedFile& image_due_for_a_checkpoint(Stage& stage) {
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 200, 1);
  stage.must(image.publish());
  stage.populate(image, 201, 1);
  return image;
}

bool writes_a_page(Life&, const san::CommandView& command) {
  return writes_metadata(command) && command.ranges.front().count == page_sectors;
}

SCENARIO(a_power_cut_tears_only_one_copy_of_a_page) {
  for (uint64_t attempt = 0; attempt < 30; ++attempt) {
    Stage stage(small_cluster(seed * 100 + attempt, 2));
    CheckedFile& image = image_due_for_a_checkpoint(stage);
    Interruption interruption(stage, Manner::power_cut);
    stage.tripwire.arm(writes_a_page, 1, interruption.action());
    stage.begin(image.publish());
    stage.wait_for_recovery(stage.life(0));
    stage.finish({});
  }
}

SCENARIO(a_replay_never_tears_the_last_good_copy) {
  for (uint64_t copy : {0, 1}) {
    Stage stage(small_cluster(seed, 3));
    CheckedFile& image = image_due_for_a_checkpoint(stage);
    Interruption first(stage, Manner::torn), second(stage, Manner::torn);
    stage.tripwire.arm(writes_a_page, copy, first.action());
    stage.begin(image.publish());
    first.wait(1s);
    stage.tripwire.arm(writes_a_page, 0, second.action());
    first.wait_for_recovery();
    stage.finish();
  }
}

// The journal still has the records of an earlier tenure, which another host has undone since.
SCENARIO(replay_ignores_an_earlier_tenure) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& before = stage.create(0, "image");
  stage.populate(before, 0, 3);
  stage.close(before);
  CheckedFile& between = stage.open(1, "image");
  stage.must(between.truncate(0));
  stage.close(between);
  stage.must(stage.open(0, "image").set_access(Access::exclusive));
  stage.faults.crash(stage.life(0));
  stage.finish();
}

SCENARIO(a_close_shows_the_size_though_the_lease_stays) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& source = stage.create(0, "image");
  stage.populate(source, 0, 1);
  stage.must(stage.open(0, "image").set_access(Access::exclusive));
  stage.cluster.run_for(2500ms);
  stage.must(source.write(2 * block_bytes, page_bytes));
  stage.close(source);
  stage.must(stage.client(1).lookup(in_root("image")));
  stage.finish();
}

// The source's clock has been set back, so its overwrite does not even change the file's time.
SCENARIO(a_close_flushes_an_overwrite) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& source = stage.create(0, "image");
  stage.populate(source, 0, 1);
  CheckedFile& keeper = stage.open(0, "image");
  stage.must(keeper.set_access(Access::exclusive));
  stage.must(source.publish());
  stage.faults.jump_clock(stage.life(0), 0s, -1h);
  stage.must(source.write(0, page_bytes));
  stage.close(source);
  die_in_a_power_cut(stage, 0, everything);
  stage.finish();
}

SCENARIO(an_old_handle_learns_of_a_writer_that_died) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& source = stage.create(0, "image");
  stage.populate(source, 0, 1);
  stage.must(stage.client(0).handoff(source.id(), "h1", HandoffMode::release));
  stage.must(stage.open(1, "image").write(0, page_bytes));
  die_in_a_power_cut(stage, 1, everything);
  std::ignore = stage.cluster.run(source.write(0, page_bytes));
  stage.finish();
}

SCENARIO(no_data_is_written_ahead_of_the_record_that_tells_an_old_handle) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& source = stage.create(0, "image");
  stage.populate(source, 0, 1);
  stage.must(stage.client(0).handoff(source.id(), "h1", HandoffMode::release));
  CheckedFile& target = stage.open(1, "image");
  stage.faults.hinder(stage.life(1), {san::Effect::hold_in_fabric,
                                      {.operations = {san::Operation::write},
                                       .sectors = stage.faults.metadata_area()},
                                      1h});
  stage.tripwire.arm(
      [](Life&, auto& command) {
        return command.operation == san::Operation::write && !writes_metadata(command);
      },
      0, [](Life&, auto&) { return san::Treatment{}; });
  stage.begin(target.write(0, page_bytes));
  stage.cluster.run_for(200ms);
  require(stage.tripwire.is_armed(), "P4", "the image has changed, and no old handle can tell");
  stage.tripwire.disarm();
  die_in_a_power_cut(stage, 1, everything);
  std::ignore = stage.cluster.run(source.write(0, page_bytes));
  stage.finish();
}

SCENARIO(no_third_host_slips_into_a_handoff) {
  Stage stage(small_cluster(seed, 3));
  CheckedFile& source = stage.create(0, "image");
  stage.must(stage.client(0).handoff(source.id(), "h1", HandoffMode::release));
  Status slipped = stage.cluster.run(stage.open(2, "image").write(0, page_bytes));
  require(failed_with(slipped, Code::busy), "P4", "a third host took an image that was handed off");
  stage.populate(stage.open(1, "image"), 0, 1);
  stage.finish();
}

SCENARIO(a_writer_keeps_a_second_one_out) {
  Stage stage(small_cluster(seed, 2));
  stage.populate(stage.create(0, "image"), 0, 1);
  std::ignore = stage.cluster.run(stage.open(1, "image").write(0, page_bytes));
  stage.finish();
}

SCENARIO(readers_keep_a_writer_out) {
  Stage stage(small_cluster(seed, 3));
  stage.close(stage.create(0, "base"));
  for (size_t host : {0, 1}) stage.must(stage.open(host, "base").set_access(Access::shared));
  std::ignore = stage.cluster.run(stage.open(2, "base").write(0, page_bytes));
  stage.finish();
}

// The crash is kept from the referee, which therefore allows the reader no more than its 2 s.
SCENARIO(a_reader_does_not_lag_behind_a_dead_writer) {
  Stage stage(small_cluster(seed, 2));
  stage.populate(stage.create(0, "image"), 0, 1);
  CheckedFile& reader = stage.open(1, "image");
  stage.life(0).crash();
  stage.cluster.run_for(2100ms);
  stage.must(reader.read(0, KiB));
  stage.finish();
}

SCENARIO(what_a_broken_truncate_left_never_comes_back) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 3);
  stage.tripwire.arm_for_step(stage.life(0), 1, [&](Life& life, auto&) {
    stage.faults.later(0s, [&] { stage.faults.crash(life); });
    return san::Treatment{};
  });
  stage.begin(image.truncate(KiB));
  stage.wait_for_recovery(stage.life(0));
  CheckedFile& heir = stage.open(1, "image");
  stage.must(heir.set_access(Access::exclusive));
  stage.must(heir.truncate(3 * block_bytes));
  stage.finish();
}

SCENARIO(a_full_volume_waits_for_a_dead_hosts_delete) {
  Stage stage(small_cluster(seed, 2));
  stage.referee.note_scarcity();
  CheckedFile& old = stage.create(1, "old");
  stage.populate(old, 0, stage.cluster.geometry().data_blocks());
  stage.must(stage.client(1).unlink(in_root("old")));
  stage.faults.crash(stage.life(1));
  stage.must(stage.create(0, "new").write(0, page_bytes), "P7");
  stage.finish();
}

// One write of the replay is stuck, while the recoverer's heartbeat goes on.
SCENARIO(a_live_recoverer_is_not_replaced) {
  Stage stage(small_cluster(seed, 3));
  stage.populate(stage.create(0, "image"), 0, 1);
  stage.faults.crash(stage.life(0));
  Life* recoverer = nullptr;
  stage.tripwire.arm([](Life&, auto& command) { return writes_metadata(command); }, 0,
                     [&](Life& life, auto& command) {
                       recoverer = &life;
                       return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric,
                                                stage.window());
                     });
  stage.wait_for_recovery(stage.life(0));
  CheckedFile& heir = stage.open(recoverer == &stage.life(1) ? 2 : 1, "image");
  stage.populate(heir, 1, 1);
  stage.close(heir);
  stage.cluster.run_for(stage.window());
  stage.finish();
}

// The first recoverer acts on records that are only in the cache; the second cannot see them.
SCENARIO(every_recoverer_sees_the_same_journal) {
  Stage stage(small_cluster(seed, 3));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.leave_a_record_in_the_cache(image, block_bytes);
  stage.faults.crash(stage.life(0));
  const Geometry& geometry = stage.cluster.geometry();
  auto replays_a_region = [&](Life&, const san::CommandView& command) {
    return command.operation == san::Operation::compare_and_write &&
           command.ranges.front().first >= geometry.region_table.value;
  };
  stage.tripwire.arm(replays_a_region, 0, [&](Life& life, auto&) {
    stage.faults.later(0s, [&] { stage.faults.crash(life); });
    stage.faults.later(1ms, [&] { stage.faults.power_cut({everything}); });
    return san::Treatment{};
  });
  stage.wait_for_recovery(stage.life(0));
  stage.finish();
}

// The release waits for the write, the write for a free, and the free needs the same lease.
SCENARIO(a_release_does_not_hold_up_the_free_that_it_waits_for) {
  Stage stage(small_cluster(seed, 1));
  stage.referee.note_scarcity();
  const uint64_t blocks = stage.cluster.geometry().data_blocks();
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.set_access(Access::exclusive));
  stage.populate(image, 0, blocks);
  stage.cluster.run_for(stage.window());
  stage.must(image.zero(0, block_bytes, ZeroMode::punch, true));
  const std::optional<Status>& write = stage.begin(image.write(blocks * block_bytes, page_bytes));
  stage.cluster.run_for(1ms);
  stage.begin(image.set_access(Access::none));
  stage.cluster.run_for(stage.window());
  require(write && *write, "P7", "a write did not get the block that its file had given up");
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
