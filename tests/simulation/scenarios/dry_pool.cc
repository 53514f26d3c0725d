// Growth that outruns the array's zeroing.
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"

namespace atsfs::sim {
namespace {

using san::Operation;

// Regions of several batches, on an array that writes its zeros, with old bytes in every block.
ClusterOptions slowly_zeroing(uint64_t seed, Duration per_mib) {
  ClusterOptions options = small_cluster(seed, 2);
  options.mount_all = false;
  options.array.unmap_zeroes = false;
  options.array.zeroing_per_mib = per_mib;
  options.format.region_bytes = 32 * block_bytes;
  fit_array(options, 6);
  return options;
}

void soil_and_mount(Stage& stage) {
  const Geometry& geometry = stage.cluster.geometry();
  for (uint32_t block = 0; block < geometry.data_blocks(); ++block) {
    stage.cluster.array().poke(first_sector(geometry.first_data_block + block),
                               Bytes(3 * page_bytes, 0xEE));
  }
  for (size_t host : {0, 1}) stage.mount(host);
}

SCENARIO(a_late_zeroing_wipes_nothing) {
  Stage stage(slowly_zeroing(seed, 1ms));
  soil_and_mount(stage);
  CheckedFile& image = stage.create(0, "image");
  stage.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        return &life == &stage.life(0) && command.operation == Operation::write_same;
      },
      0,
      [&](Life& life, const san::CommandView& command) {
        return stage.faults.hold(life, command.id, san::Effect::hold_inside, 1s);
      });
  std::vector<const std::optional<Status>*> outcomes;
  for (uint64_t block = 0; block < 48; ++block) {
    outcomes.push_back(&stage.begin(image.write(block * block_bytes + page_bytes, page_bytes)));
  }
  for (const auto* outcome : outcomes) {
    stage.wait_until([&] { return outcome->has_value(); }, "every write has a block");
    require((*outcome)->has_value(), "P7", "a write failed for want of a zeroed block");
  }
  require(!stage.tripwire.is_armed(), "progress", "no zeroing was held");
  stage.cluster.run_for(2s);
  stage.must(image.verify());
  stage.finish();
}

// For longer than a write would wait for another host's space, while heartbeats go on.
SCENARIO(a_first_write_outwaits_a_stall_of_zeroing) {
  Stage stage(slowly_zeroing(seed, 1ms));
  soil_and_mount(stage);
  CheckedFile& image = stage.create(0, "image");
  stage.faults.hinder(stage.life(0),
                      {san::Effect::hold_inside, {.operations = {Operation::write_same}}, 90s});
  std::vector<const std::optional<Status>*> outcomes;
  for (uint64_t block = 0; block < 48; ++block) {
    outcomes.push_back(&stage.begin(image.write(block * block_bytes + page_bytes, page_bytes)));
  }
  stage.cluster.run_for(90s);
  for (const auto* outcome : outcomes) {
    stage.wait_until([&] { return outcome->has_value(); }, "every write has a block");
    require((*outcome)->has_value(), "P7", "a write failed for want of a zeroed block");
  }
  stage.must(image.verify());
  stage.finish();
}

// Many more writes wait than the pool is deep.
SCENARIO(a_storm_of_first_writes_outwaits_slow_zeroing) {
  constexpr uint64_t writes = 1024;
  ClusterOptions options = slowly_zeroing(seed, 100ms);
  fit_array(options, 48);
  Stage stage(options);
  stage.mount(0);
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.truncate(writes * block_bytes));
  stage.referee.note_impaired(stage.life(0), writes * 125ms);  // by its array
  std::vector<const std::optional<Status>*> outcomes;
  for (uint64_t block = 0; block < writes; ++block) {
    outcomes.push_back(&stage.begin(image.write(block * block_bytes + page_bytes, page_bytes)));
  }
  stage.cluster.run_for(writes * 125ms);
  for (const auto* outcome : outcomes) {
    require(outcome->has_value() && (*outcome)->has_value(), "P7", "a write has got no block");
  }
  stage.finish({});
}

// The pool's first batch is still on its way, and will be for most of a second.
CheckedFile& create_while_dry(Stage& stage) {
  soil_and_mount(stage);
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.truncate(2 * block_bytes));
  require(stage.cluster.volume(0).counters().pool_blocks == 0, "progress", "the pool is not dry");
  return image;
}

SCENARIO(race_whole_blocks_into_one_hole) {
  Stage stage(slowly_zeroing(seed, 100ms));
  CheckedFile& image = create_while_dry(stage);
  const auto& first = stage.begin(image.write(0, 3 * block_bytes));
  const auto& second = stage.begin(image.write(block_bytes, block_bytes));
  stage.wait_until([&] { return first && second; }, "both writes end");
  require(*first && *second && stage.cluster.volume(0).counters().pool_waits == 0, "progress",
          "a write of whole blocks failed, or waited for zeros");
  stage.must(image.verify());
  stage.finish();
}

SCENARIO(a_block_is_durably_filled_before_it_is_mapped) {
  Stage stage(slowly_zeroing(seed, 100ms));
  const Geometry& geometry = stage.cluster.geometry();
  stage.must(create_while_dry(stage).write(0, block_bytes));
  // The journal survives, and nothing else does.
  Bytes journals((geometry.region_table - geometry.journal_area) * sector_bytes);
  stage.cluster.array().peek(geometry.journal_area, journals);
  stage.cluster.array().poke(geometry.journal_area, journals);
  stage.faults.crash(stage.life(0));
  stage.faults.power_cut({san::PowerCut::Loss::everything});
  stage.wait_for_recovery(stage.life(0));
  stage.finish({});
}

SCENARIO(a_crash_anywhere_in_filling_a_hole_exposes_nothing) {
  for (Manner manner : all_manners) {
    for (uint64_t step : {0, 1, 2}) {  // the data, the flush and the record
      Stage stage(slowly_zeroing(seed, 100ms));
      CheckedFile& image = create_while_dry(stage);
      Interruption interruption(stage, manner);
      stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
      stage.begin(image.write(block_bytes, block_bytes));
      require(interruption.wait(100ms), "progress", "the write had fewer steps");
      interruption.wait_for_recovery();
      stage.finish({});
    }
  }
}

}  // namespace
}  // namespace atsfs::sim
