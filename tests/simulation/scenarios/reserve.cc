// Zeroing ahead: who does it, when, how much, and that it is in nobody's way.
#include "layout/region.h"
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"

namespace atsfs::sim {
namespace {

using san::Operation;

constexpr uint32_t region_blocks = 32;

ClusterOptions with_reserve(uint64_t seed, size_t hosts, uint64_t regions, uint64_t in_reserve) {
  ClusterOptions options = small_cluster(seed, hosts);
  options.mount_all = false;
  options.array.zeroing_bytes_per_second = GiB;
  options.format.region_bytes = region_blocks * block_bytes;
  options.mount.reserve_bytes = in_reserve * options.format.region_bytes;
  fit_array(options, regions);
  return options;
}

void mount_in_order(Stage& stage) {
  for (size_t host = 0; host < stage.cluster.hosts(); ++host) stage.mount(host);
}

void soil_and_mount(Stage& stage) {
  const Geometry& geometry = stage.cluster.geometry();
  for (uint32_t block = 0; block < geometry.data_blocks(); ++block) {
    stage.cluster.array().poke(first_sector(geometry.first_data_block + block),
                               Bytes(3 * page_bytes, 0xEE));
  }
  mount_in_order(stage);
}

// Of the whole table, as the array has it.
uint64_t zeroed_blocks(Stage& stage) {
  const Geometry& geometry = stage.cluster.geometry();
  uint64_t blocks = 0;
  for (RegionIndex index; index.value < geometry.regions; ++index) {
    SectorBytes bytes;
    stage.cluster.array().peek(geometry.region(index), bytes);
    const auto region = decode<RegionRecord>(bytes, geometry, geometry.region(index));
    if (region->record.zeroed) blocks += geometry.region_blocks - region->record.used.count();
  }
  return blocks;
}

VolumeCounters counters(Stage& stage, size_t host) { return stage.cluster.volume(host).counters(); }

void wait_until_filled(Stage& stage, size_t host) {
  stage.cluster.run_for(stage.window() / 2);
  stage.wait_until([&] { return !counters(stage, host).is_filling_reserve; },
                   "the reserve is full");
}

void wait_until_filling(Stage& stage) {
  stage.wait_until([&] { return counters(stage, 0).blocks_zeroed_ahead > 0; }, "filling begins");
}

// Counts the commands that pass `filter` from now on.
void count(Stage& stage, uint64_t& commands, std::function<bool(const san::CommandView&)> filter) {
  auto counts = [&commands, filter](Life&, const san::CommandView& command) {
    commands += filter(command);
    return false;
  };
  stage.tripwire.arm(counts, 0, [](Life&, const san::CommandView&) { return san::Treatment{}; });
}

bool is_past_the_slots(const san::CommandView& command, const Geometry& geometry) {
  return !command.ranges.empty() && command.ranges[0].first >= geometry.region_table.value;
}

SCENARIO(one_host_fills_the_reserve_and_then_rests) {
  Stage stage(with_reserve(seed, 3, 64, 8));
  soil_and_mount(stage);
  for (Duration waited{}; waited < 5s; waited += 10ms) {
    stage.cluster.run_for(10ms);
    require(zeroed_blocks(stage) <= 8 * region_blocks, "progress", "the reserve is too large");
    require(counters(stage, 1).blocks_zeroed_ahead + counters(stage, 2).blocks_zeroed_ahead == 0,
            "progress", "a second host fills the reserve");
  }
  require(zeroed_blocks(stage) == 8 * region_blocks &&
              counters(stage, 0).reserve_blocks == 8 * region_blocks,
          "progress", "the reserve is not full");
  uint64_t commands = 0;
  count(stage, commands, [&](const san::CommandView& command) {
    return is_past_the_slots(command, stage.cluster.geometry());
  });
  stage.cluster.run_for(1min);
  require(commands == 0, "progress", "an idle cluster sent {} commands", commands);
  stage.finish();
}

// As 37 GiB would lie on 200 TiB.
SCENARIO(a_thin_reserve_is_found_where_zeroing_is_slow) {
  constexpr uint64_t blocks = 10 * region_blocks;
  Stage stage(with_reserve(seed, 1, 200'000, 37));
  mount_in_order(stage);
  CheckedFile& image = stage.create(0, "image");
  wait_until_filled(stage, 0);
  const uint64_t before = counters(stage, 0).blocks_zeroed;
  for (uint64_t block = 0; block < blocks; ++block)
    stage.must(image.write(block * block_bytes, page_bytes));
  const uint64_t zeroed = counters(stage, 0).blocks_zeroed - before;
  require(zeroed <= blocks / 5, "progress", "it passed the reserve by, and zeroed {} blocks",
          zeroed);
  stage.finish({});
}

// As many regions as 200 TiB has, and as small a part of them in the reserve.
SCENARIO(forty_hosts_find_the_reserve_in_a_few_reads) {
  constexpr size_t hosts = 40;
  ClusterOptions options = with_reserve(seed, hosts, 200'000, 512);
  options.array.zeroing_bytes_per_second = 0;
  Stage stage(options);
  mount_in_order(stage);
  std::vector<CheckedFile*> images;
  for (size_t host = 0; host < hosts; ++host) {
    images.push_back(&stage.create(host, fmt::format("image{}", host)));
  }
  wait_until_filled(stage, 0);
  auto total = [&](uint64_t VolumeCounters::* counter) {
    uint64_t sum = 0;
    for (size_t host = 0; host < hosts; ++host) sum += counters(stage, host).*counter;
    return sum;
  };
  const uint64_t zeroed = total(&VolumeCounters::blocks_zeroed);
  const uint64_t won = total(&VolumeCounters::region_claims_won);
  const uint64_t lost = total(&VolumeCounters::region_claims_lost);
  const Geometry& geometry = stage.cluster.geometry();
  uint64_t reads = 0;
  count(stage, reads, [&](const san::CommandView& command) {
    return command.operation == Operation::read && command.ranges[0].count > 1 &&
           command.ranges[0].count != 512 &&  // the filler's
           is_past_the_slots(command, geometry) &&
           command.ranges[0].first < geometry.file_table.value;
  });
  std::vector<const std::optional<Status>*> outcomes;
  for (CheckedFile* image : images) {
    for (uint64_t block = 0; block < region_blocks + 8; ++block) {
      outcomes.push_back(&stage.begin(image->write(block * block_bytes, page_bytes)));
    }
  }
  for (const auto* outcome : outcomes) {
    stage.wait_until([&] { return outcome->has_value(); }, "every write has a block");
    require((*outcome)->has_value(), "P7", "a write failed on an empty volume");
  }
  const uint64_t claims = total(&VolumeCounters::region_claims_won) - won;
  // What each held from before was only partly zeroed.
  const uint64_t more_zeroed = total(&VolumeCounters::blocks_zeroed) - zeroed;
  require(claims >= hosts && more_zeroed <= claims * region_blocks / 10, "progress",
          "hosts passed the reserve by, and zeroed {} blocks of {} regions", more_zeroed, claims);
  require(reads <= 4 * claims, "progress", "{} claims took {} reads", claims, reads);
  require(total(&VolumeCounters::region_claims_lost) - lost <= claims / 5, "progress",
          "hosts raced for the same regions");
  stage.finish({});
}

SCENARIO(another_host_fills_while_the_filler_is_silent) {
  ClusterOptions options = with_reserve(seed, 2, 64, 16);
  options.format.grace = 3s, options.format.stale_window = 2min;
  Stage stage(options);
  soil_and_mount(stage);
  wait_until_filling(stage);
  stage.faults.pause(stage.life(0), 1min);
  stage.cluster.run_for(20s);
  require(zeroed_blocks(stage) == 16 * region_blocks, "progress", "nobody went on filling");
  stage.populate(stage.create(1, "image"), 0, 16 * region_blocks);
  require(!stage.life(0).fate.deposed.has_come(), "P8", "the filler was needed");
  stage.finish();
}

SCENARIO(the_filler_leaves_the_last_space_alone) {
  ClusterOptions options = with_reserve(seed, 2, 3, 3);
  options.format.grace = 3s, options.format.stale_window = 2min;
  Stage stage(options);
  stage.mount(0), stage.cluster.run_for(100ms), stage.mount(1);
  stage.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        return &life == &stage.life(0) && command.operation == Operation::write_same;
      },
      0,
      [&](Life& life, const san::CommandView&) {
        stage.faults.pause(life, 1min);
        return san::Treatment{};
      });
  stage.cluster.run_for(2s);
  if (stage.tripwire.is_armed()) stage.faults.pause(stage.life(0), 1min);
  stage.tripwire.disarm();
  stage.populate(stage.create(1, "image"), 0, 2 * region_blocks - 8);
  require(!stage.life(0).fate.deposed.has_come(), "P8", "the filler was needed");
  stage.finish();
}

void delay_each(Stage& stage, const Tripwire::Filter& filter, Duration delay) {
  stage.tripwire.arm(filter, 0,
                     [&stage, filter, delay](Life& life, const san::CommandView& command) {
                       delay_each(stage, filter, delay);
                       return stage.faults.hold(life, command.id, san::Effect::hold_inside, delay);
                     });
}

// Its zeroings are so slow that the filler would keep its region for longer than a write waits.
SCENARIO(the_filler_gives_its_region_to_a_hungry_host) {
  Stage stage(with_reserve(seed, 2, 5, 1));
  stage.referee.note_scarcity();
  mount_in_order(stage);
  wait_until_filling(stage);
  auto is_fillers = [&](Life& life, const san::CommandView& command) {
    return &life == &stage.life(0) && command.operation == Operation::write_same;
  };
  delay_each(stage, is_fillers, 400ms);
  stage.populate(stage.create(1, "image"), 0, 4 * region_blocks + 8);
  require(counters(stage, 0).blocks_zeroed_ahead < region_blocks, "P7",
          "a write had to wait until the filler was done");
  stage.finish({});
}

SCENARIO(the_filler_gives_way_while_the_array_is_slow) {
  Stage stage(with_reserve(seed, 1, 2048, 512));
  mount_in_order(stage);
  wait_until_filling(stage);
  auto zeroed_in = [&](Duration time) {
    const uint64_t before = counters(stage, 0).blocks_zeroed_ahead;
    stage.cluster.run_for(time);
    return counters(stage, 0).blocks_zeroed_ahead - before;
  };
  zeroed_in(2s);
  const uint64_t calm = zeroed_in(3s);
  delay_each(
      stage, [](Life&, const auto& command) { return command.operation == Operation::read; }, 20ms);
  zeroed_in(3s);
  const uint64_t slow = zeroed_in(3s);
  require(slow > 0 && slow <= calm / 2, "progress", "it pressed a slow array: {} blocks, after {}",
          slow, calm);
  stage.tripwire.disarm();
  wait_until_filled(stage, 0);
  stage.finish({});
}

// A heartbeat that has not ended says more than the last one that did.
SCENARIO(the_filler_waits_while_a_heartbeat_is_overdue) {
  ClusterOptions options = with_reserve(seed, 1, 512, 128);
  options.format.grace = 8s, options.format.stale_window = 2min;
  Stage stage(options);
  mount_in_order(stage);
  wait_until_filling(stage);
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    const bool is_heartbeat = command.operation == Operation::compare_and_write &&
                              !is_past_the_slots(command, stage.cluster.geometry());
    return is_heartbeat ? stage.faults.hold(life, command.id, san::Effect::hold_inside, 5s)
                        : san::Treatment{};
  };
  stage.cluster.run_for(2200ms);
  const uint64_t before = counters(stage, 0).blocks_zeroed_ahead;
  stage.cluster.run_for(2s);
  require(counters(stage, 0).blocks_zeroed_ahead == before, "progress", "it pressed a slow array");
  stage.cluster.intercept = nullptr;
  wait_until_filled(stage, 0);
  require(counters(stage, 0).blocks_zeroed_ahead > before, "progress", "it never went on");
  stage.finish({});
}

// No array says that it lacks WRITE SAME, so the filler may be the first to learn of it.
SCENARIO(the_filler_stops_once_zeros_turn_out_to_cost) {
  ClusterOptions options = with_reserve(seed, 1, 128, 0);
  options.mount.reserve_bytes = std::nullopt;
  Stage stage(options);
  mount_in_order(stage);
  wait_until_filling(stage);
  stage.faults.hinder(stage.life(0),
                      {san::Effect::reject_halfway, {.operations = {Operation::write_same}}, 1h});
  const uint64_t before = counters(stage, 0).blocks_zeroed_ahead;
  stage.cluster.run_for(10s);
  const VolumeCounters after = counters(stage, 0);
  require(after.reserve_target_blocks == 0, "progress", "it still wants a reserve");
  require(after.blocks_zeroed_ahead <= before + region_blocks, "progress",
          "it wrote {} blocks of zeros that nobody wants", after.blocks_zeroed_ahead - before);
  stage.faults.heal();
  stage.finish({});
}

// A close that the filler outlived would release a region with a zeroing on its way.
SCENARIO(an_unmount_anywhere_in_filling_the_reserve_exposes_nothing) {
  for (Duration delay{}; delay < 100ms; delay += 7ms) {
    Stage stage(with_reserve(seed, 2, 6, 2));
    soil_and_mount(stage);
    wait_until_filling(stage);
    stage.cluster.run_for(delay);
    stage.must(stage.life(0).unmount());
    stage.finish();
  }
}

SCENARIO(the_filler_waits_out_a_burst) {
  ClusterOptions options = with_reserve(seed, 2, 1024, 256);
  options.array.zeroing_bytes_per_second = 0;
  Stage stage(options);
  mount_in_order(stage);
  wait_until_filled(stage, 0);
  CheckedFile& image = stage.create(1, "image");
  uint64_t block = 0;
  auto grow_for = [&](Duration time) {
    for (const Duration end = stage.cluster.world().elapsed() + time;
         stage.cluster.world().elapsed() < end; block += 4) {
      for (uint64_t step = 0; step < 4; ++step) {
        stage.begin(image.write((block + step) * block_bytes, page_bytes));
      }
      stage.cluster.run_for(1ms);
    }
  };
  grow_for(700ms);
  const uint64_t before = counters(stage, 0).blocks_zeroed_ahead;
  grow_for(600ms);
  require(counters(stage, 0).blocks_zeroed_ahead == before, "progress", "it competed with a burst");
  wait_until_filled(stage, 0);
  require(zeroed_blocks(stage) >= 255 * region_blocks, "progress", "the reserve was not refilled");
  stage.finish({});
}

SCENARIO(a_crash_anywhere_in_filling_the_reserve_exposes_nothing) {
  for (Manner manner : all_manners) {
    for (uint64_t step = 0; step < 8; ++step) {  // the claim, three batches and the release
      Stage stage(with_reserve(seed, 2, 6, 2));
      soil_and_mount(stage);
      stage.wait_until([&] { return counters(stage, 0).reserve_blocks > 0; }, "one is filled");
      Interruption interruption(stage, manner);
      stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
      if (interruption.wait(1s)) interruption.wait_for_recovery();
      require(step > 3 || !stage.tripwire.is_armed(), "progress", "filling had fewer steps");
      stage.finish();
    }
  }
}

}  // namespace
}  // namespace atsfs::sim
