// The customer's three failures.
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

// A stall of 90 s with writes queued, while a peer takes the image and all free space.
void stall_with_writes_queued(uint64_t seed, bool rejoins_first) {
  ClusterOptions options = small_cluster(seed, 3);
  options.format.stale_window = 15s;
  options.array.reservations = san::Reservations::by_name;
  Stage stage(options);
  Life& victim = stage.life(0);
  CheckedFile& old_handle = stage.create(0, "image");
  stage.populate(old_handle, 0, 2);

  stage.faults.stall(victim, seed % 2 ? hold_inside : hold_in_fabric, 90s);
  const auto& overwrite = stage.begin(old_handle.write(0, 2 * page_bytes));
  const auto& first_write = stage.begin(old_handle.write(2 * block_bytes, 2 * page_bytes));
  stage.wait_for_recovery(victim);
  CheckedFile& image = stage.open(1, "image");
  stage.populate(image, 0, 60);
  if (rejoins_first) stage.cluster.start(0);
  stage.cluster.run_for(90s);

  bool got_errors = overwrite && !*overwrite && first_write && !*first_write;
  require(got_errors, "P3", "the stalled host's clients got no errors");
  stage.must(image.verify());
  stage.finish();
}

SCENARIO(stalled_host_is_shut_out) { stall_with_writes_queued(seed, false); }
SCENARIO(stalled_host_rejoins_before_its_queue_moves) { stall_with_writes_queued(seed, true); }

SCENARIO(all_hosts_stall_and_nobody_is_evicted) {
  ClusterOptions options = small_cluster(seed, 4);
  options.format.stale_window = 15s;
  Stage stage(options);
  CheckedFile& image = stage.create(0, "image");
  // They resume one after another, the last almost a window after the first.
  stage.referee.note_all_stalled(102s);
  for (size_t host = 0; host < 4; ++host) {
    stage.cluster.array().inject({std::array{hold_in_fabric, hold_inside, hold_reply}[seed % 3],
                                  {.host = stage.cluster.machine(host).name},
                                  102s - host * 4s});
  }
  const auto& written = stage.begin(image.write(0, page_bytes));
  stage.cluster.run_for(2min);
  require(written && *written, "P8", "a write failed in a stall of all hosts");
  stage.finish();
}

Task<Status> grow(CheckedFile& image, uint64_t blocks) {
  for (uint64_t block = 0; block < blocks; ++block) {
    CO_TRY(co_await image.write(block * block_bytes, page_bytes));
    CO_TRY(co_await image.sync());
  }
  co_return ok();
}

// 40 of 48 hosts grow at once, by more than a region each.
void growth_storm(uint64_t seed, uint64_t percent_full) {
  constexpr uint64_t regions = 8192, growers = 40, blocks_each = 6;
  ClusterOptions options = small_cluster(seed, 48);
  options.format.stale_window = 15s;
  options.format.journal_bytes = 4096 * journal_bytes_per_page;
  fit_array(options, regions);
  Stage stage(options);
  CheckedFile& ballast = stage.create(47, "ballast");
  uint64_t used = stage.cluster.geometry().data_blocks() * percent_full / 100;
  if (used > 0) {
    stage.referee.note_scarcity();
    stage.must(ballast.reserve(0, used * block_bytes, false), "P7");
  }

  std::vector<CheckedFile*> images;
  for (size_t host = 0; host < growers; ++host) {
    images.push_back(&stage.create(host, fmt::format("image{}", host)));
  }
  std::vector<const std::optional<Status>*> outcomes;
  for (CheckedFile* image : images) outcomes.push_back(&stage.begin(grow(*image, blocks_each)));
  for (const auto* outcome : outcomes) {
    stage.wait_until([&] { return outcome->has_value(); }, "a host has grown");
    if (!**outcome) report_broken("P7", (*outcome)->error().message);
  }
  stage.finish({.delete_everything = false});
}

SCENARIO(forty_hosts_grow_on_an_empty_volume) { growth_storm(seed, 0); }
SCENARIO(forty_hosts_grow_at_90_percent) { growth_storm(seed, 90); }
SCENARIO(forty_hosts_grow_at_99_percent) { growth_storm(seed, 99); }

// Host 0's journal maps and frees blocks of an image that it has handed over, in regions that it
// has given back. Host 1 rewrites all that, and host 0 dies before its journal's tail has moved.
Life& die_with_a_stale_journal(Stage& stage) {
  Life& dead = stage.life(0);
  CheckedFile& source = stage.create(0, "image");
  stage.populate(source, 0, 1);
  uint64_t checkpoints = dead.volume().counters().checkpoints;
  stage.wait_until([&] { return dead.volume().counters().checkpoints > checkpoints; },
                   "a checkpoint has just ended");
  stage.populate(source, 1, 9);
  stage.must(source.zero(8 * block_bytes, 2 * block_bytes, ZeroMode::punch, true));
  stage.cluster.run_for(stage.window() / 10);
  stage.close(source);
  stage.faults.crash(dead);

  CheckedFile& target = stage.open(1, "image");
  stage.must(target.truncate(4 * block_bytes));
  stage.cluster.run_for(stage.window() / 2);
  stage.populate(stage.create(1, "other"), 0, 12);
  stage.populate(target, 6, 6);
  stage.close(target);
  return dead;
}

// The recoverer stalls or dies at each step, and its commands arrive after its successor's work.
SCENARIO(replay_leaves_what_survivors_rewrote) {
  for (Manner manner : {Manner::stalled, Manner::in_fabric, Manner::inside, Manner::torn}) {
    for (uint64_t step = 0;; ++step) {
      Stage stage(small_cluster(seed, 4));
      Life& dead = die_with_a_stale_journal(stage);
      Interruption interruption(stage, manner);
      interruption.arm_for_recovery(step);
      bool struck = interruption.wait(stage.window() * 2);
      stage.tripwire.disarm();
      stage.wait_for_recovery(dead);
      interruption.wait_for_recovery();
      stage.finish();
      if (!struck) break;
    }
  }
}

}  // namespace
}  // namespace atsfs::sim
