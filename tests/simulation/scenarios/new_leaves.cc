// Writes that need a new group of leaves, or a new pair of map blocks.
#include "layout/pages.h"
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"

namespace atsfs::sim {
namespace {

constexpr uint64_t in_a_leaf = 300, in_next_leaf = 1'300, in_next_group = 20'000;
constexpr uint64_t in_last_stretch = logical_end.value - 1;

SCENARIO(a_new_leaf_or_map_block_costs_no_round_trip) {
  constexpr Duration round_trip = 10ms;
  ClusterOptions options = small_cluster(seed, 1);
  options.array.service_delay = {round_trip, round_trip};
  options.mount.pool_blocks = 8;
  Stage stage(options);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.must(image.truncate(max_file_bytes));  // growth has a round trip of its own
  for (uint64_t block : {in_a_leaf, in_next_leaf, in_next_group, in_last_stretch}) {
    stage.cluster.run_for(stage.window());
    const Duration began = stage.cluster.world().elapsed();
    stage.must(image.write(block * block_bytes, page_bytes));
    const Duration took = stage.cluster.world().elapsed() - began;
    require(took < round_trip * 3 / 2, "progress", "a first write at MiB {} took {}", block,
            format_duration(took));
  }
  stage.finish();
}

SCENARIO(a_guests_map_is_read_before_a_write_misses_it) {
  constexpr ThreadId worker{1};
  constexpr LogicalBlock far{in_next_group};
  Stage stage(with_workers(seed));
  CheckedFile& first = stage.create(0, "image");
  for (uint64_t block : {uint64_t(0), in_next_group})
    stage.must(first.write(block * block_bytes, page_bytes));
  stage.must(first.close());
  CheckedFile& image = stage.open(1, "image");
  stage.must(image.set_access(Access::exclusive));
  stage.wait_until([&] { return stage.life(1).volume().can_use(worker); }, "a worker's session");
  image.use_thread(the_core);
  stage.must(image.write(0, page_bytes));
  stage.cluster.run_for(1s);
  auto is_loaded = [&] { return image.handle().image().content()->map()->is_loaded(far); };
  require(!is_loaded(), "progress", "a write that no worker serves read the whole map");
  image.use_thread(worker);
  stage.must(image.write(0, page_bytes));
  stage.cluster.run_for(1s);
  require(is_loaded(), "progress", "a guest's next write would wait for a page of the map");
  stage.finish();
}

SCENARIO(a_write_past_the_end_takes_two_round_trips) {
  constexpr Duration round_trip = 10ms;
  ClusterOptions options = small_cluster(seed, 1);
  options.array.service_delay = {round_trip, round_trip};
  options.mount.pool_blocks = 8;
  Stage stage(options);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  for (uint64_t block : {in_a_leaf, in_next_leaf, in_next_group, in_last_stretch}) {
    for (uint64_t offset : {block * block_bytes, block * block_bytes + page_bytes}) {
      stage.cluster.run_for(stage.window());
      const Duration began = stage.cluster.world().elapsed();
      stage.must(image.write(offset, page_bytes));
      const Duration took = stage.cluster.world().elapsed() - began;
      require(took < round_trip * 5 / 2, "progress", "a write at the end, {}, took {}", offset,
              format_duration(took));
    }
  }
  stage.finish();
}

// A leaf that the root names and the disk lacks would be an error that no fault explains.
SCENARIO(a_crash_anywhere_in_writing_new_leaves_damages_nothing) {
  for (Manner manner : all_manners) {
    for (uint64_t step = 0;; ++step) {
      Stage stage(small_cluster(seed, 2));
      CheckedFile& image = stage.create(0, "image");
      stage.populate(image, in_a_leaf, 1);
      stage.cluster.run_for(stage.window());
      for (uint64_t block : {in_next_group, in_last_stretch}) stage.populate(image, block, 1);
      Interruption interruption(stage, manner);
      stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
      const auto& published = stage.begin(image.publish());
      const bool struck = interruption.wait(20ms);
      if (struck) interruption.wait_for_recovery();
      require(struck || (published && step > 8), "progress", "a checkpoint had {} steps", step);
      stage.tripwire.disarm();
      CheckedFile& reader = stage.open(1, "image");
      stage.must(reader.read((in_next_group + leaf_entries) * block_bytes, KiB));
      stage.finish({});
      if (!struck) break;
    }
  }
}

// The last free block goes to one half of a pair. It must come back, and the rest go on working.
SCENARIO(a_full_volume_leaves_half_a_pair_of_map_blocks) {
  Stage stage(small_cluster(seed, 1));
  stage.referee.note_scarcity();
  CheckedFile& image = stage.create(0, "image");
  const uint64_t blocks = stage.cluster.geometry().data_blocks();
  stage.populate(image, 0, blocks - 1);
  require(failed_with(stage.cluster.run(image.write(in_a_leaf * block_bytes, page_bytes)),
                      Code::no_space),
          "P7", "a write that needs three blocks was not refused with one free");
  stage.must(image.publish());
  require(require_consistent(stage.cluster).blocks.in_maps == 1, "progress", "there is no half");
  stage.must(image.read(in_a_leaf * block_bytes, KiB));
  if (seed % 2 == 0) {
    stage.must(image.zero(0, 2 * block_bytes, ZeroMode::punch, true), "P7");
    stage.must(image.write(in_a_leaf * block_bytes, page_bytes), "P7");
  }
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
