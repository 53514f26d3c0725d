// A small version is merged down into the large one under it, and nobody notices.
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/garbage.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/clone_stage.h"

namespace atsfs::sim {
namespace {

enum class Older { has_the_page, lacks_the_page };
enum class Newer { data, zeros };

// Freed blocks are zeroed at once, so a reader of one notices.
ClusterOptions two_hosts(uint64_t seed) {
  ClusterOptions options = small_cluster(seed, 2);
  options.mount.pool_blocks = 8;
  return options;
}

// The first page has changed between the snapshots "gone" and "kept". Deleting the former leaves
// that version with the same viewers as a larger one, which lies over the snapshot "base".
class MergeStage : public CloneStage {
 public:
  MergeStage(ClusterOptions options, Older older, Newer newer = Newer::data)
      : CloneStage(std::move(options)) {
    must(image.write(older == Older::has_the_page ? 0 : page_bytes, 40 * page_bytes));
    must(take("gone"));
    must(newer == Newer::data ? image.write(0, page_bytes)
                              : image.zero(0, page_bytes, ZeroMode::punch, true));
    must(take("kept"));
    const Versions versions = image.handle().image().content()->map()->loaded_versions({});
    older_block = first_sector(versions.at(1).entry.block());
    newers_leaf =
        image.handle().image().content()->map()->header(versions[0].plane).leaf_address({});
    cluster.run_for(3s);  // so that a reader with no lease may lag no more
  }

  bool is_in_the_older_block(const san::CommandView& command) const {
    return !command.ranges.empty() &&
           command.ranges.front().first - older_block.value < block_sectors;
  }
  void hold_next(Tripwire::Filter filter, Duration duration) {
    tripwire.arm(std::move(filter), 0, [=, this](Life& sender, const san::CommandView& command) {
      return faults.hold(sender, command.id, san::Effect::hold_in_fabric, duration);
    });
  }
  void hold_next_read_of_the_older_block(Duration duration) {
    hold_next(
        [this](Life&, const san::CommandView& command) {
          return command.operation == san::Operation::read && is_in_the_older_block(command);
        },
        duration);
  }
  // Returns with the write into the older block on its way, for so long.
  void remove_and_hold_the_merge(Duration duration) {
    hold_next(
        [this](Life&, const san::CommandView& command) {
          return writes_data(command) && is_in_the_older_block(command);
        },
        duration);
    must(remove("gone"));
    wait_until([&] { return !tripwire.is_armed(); }, "the merge has begun");
  }
  void await_collection() {
    cluster.run_for(1500ms);  // for a checkpoint
    for (int look = 0; look < 60 && !find_garbage(cluster).is_gone(); ++look) cluster.run_for(1s);
    require(find_garbage(cluster).is_gone(), "P5", "the garbage was never collected");
  }
  // How many pages deleting "gone" writes. The snapshots that stay are read before and after.
  uint64_t pages_written_by_the_deletion() {
    for (const char* name : {"base", "kept"}) require(verify(0, image, name), "P1", "lost");
    uint64_t bytes = 0;
    const auto tripwires = cluster.intercept;
    cluster.intercept = [&](Life& sender, const san::CommandView& command) {
      if (writes_data(command)) bytes += command.request.data.size();
      return tripwires(sender, command);
    };
    must(remove("gone"));
    await_collection();
    cluster.intercept = tripwires;
    for (const char* name : {"base", "kept"}) require(verify(0, image, name), "P1", "lost");
    must(image.read(0, block_bytes), "P1");
    return bytes / page_bytes;
  }

  Sector older_block;
  PageAddress newers_leaf;
};

SCENARIO(a_merge_moves_only_the_smaller_side) {
  for (const Older older : {Older::has_the_page, Older::lacks_the_page}) {
    for (const Newer newer : {Newer::data, Newer::zeros}) {
      MergeStage stage(two_hosts(seed), older, newer);
      const uint64_t pages = stage.pages_written_by_the_deletion();
      require(pages == 1, "progress", "{} pages were moved", pages);
      stage.finish();
    }
  }
}

SCENARIO(nothing_is_merged_down_before_the_upgrade) {
  ClusterOptions options = two_hosts(seed);
  options.format.features = Features::released() - Features::of(Feature::merging_down);
  MergeStage stage(options, Older::lacks_the_page);
  const uint64_t pages = stage.pages_written_by_the_deletion();
  require(pages == 40, "format", "{} pages were moved", pages);
  stage.finish({});
}

SCENARIO(a_merge_that_cannot_write_downwards_goes_upwards) {
  MergeStage stage(two_hosts(seed), Older::has_the_page);
  stage.referee.note_failing_commands();
  const auto tripwires = stage.cluster.intercept;
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
    return writes_data(command) && stage.is_in_the_older_block(command) ? refusal
                                                                        : san::Treatment{};
  };
  require(stage.pages_written_by_the_deletion() >= 39, "progress", "nothing went upwards");
  stage.cluster.intercept = tripwires;
  stage.finish({});
}

SCENARIO(a_full_volume_gets_a_block_back_by_a_merge_down) {
  MergeStage stage(two_hosts(seed), Older::lacks_the_page);
  stage.referee.note_scarcity();
  CheckedFile& ballast = stage.create(seed % 2, "ballast");
  uint64_t end = 0;
  while (stage.cluster.run(ballast.write(end, page_bytes))) end += block_bytes;
  stage.must(stage.remove("gone"));
  stage.must(stage.image.handle().image().context().tidy_queue.announced());
  stage.must(ballast.write(end, page_bytes), "P7");
  stage.must(stage.image.read(0, block_bytes), "P1");
  stage.finish();
}

SCENARIO(a_merge_down_brings_back_no_version_in_between) {
  MergeStage stage(two_hosts(seed), Older::has_the_page);
  stage.must(stage.image.write(0, page_bytes));
  stage.must(stage.take("last"));
  // The collector gets no further than its first hide until both have gone.
  stage.hold_next_read_of_the_older_block(500ms);
  stage.begin(stage.image.read(8 * page_bytes, page_bytes));
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the read is on its way");
  stage.must(stage.remove("gone"));
  stage.must(stage.remove("kept"));
  for (const Duration end = stage.cluster.world().elapsed() + 1s;
       stage.cluster.world().elapsed() < end;) {
    stage.must(stage.image.read(0, page_bytes), "P1");
  }
  stage.await_collection();
  stage.must(stage.image.read(0, block_bytes), "P1");
  stage.finish({});
}

// That read could have been placed on the very page, which a write that is cut off would ruin.
SCENARIO(a_merge_down_waits_for_older_reads) {
  MergeStage stage(two_hosts(seed), Older::has_the_page);
  stage.hold_next_read_of_the_older_block(500ms);
  const auto& read = stage.begin(stage.image.read(page_bytes, page_bytes));
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the read is on its way");
  stage.remove_and_hold_the_merge(1ms);
  require(read.has_value(), "P6", "a block was overwritten under a read");
  stage.await_collection();
  stage.finish({});
}

SCENARIO(a_merge_down_undoes_no_overwrite) {
  for (const ThreadId thread : {the_core, ThreadId{1}}) {
    MergeStage stage(with_workers(seed), Older::has_the_page);
    stage.image.use_thread(thread);
    stage.must(stage.image.read(0, page_bytes));
    stage.remove_and_hold_the_merge(500ms);
    stage.must(stage.remove("kept"));
    const Duration began = stage.cluster.world().elapsed();
    stage.must(stage.image.write(0, page_bytes));
    require(stage.cluster.world().elapsed() - began < 100ms, "P9", "a request waited for a fill");
    stage.must(stage.take("next"));
    stage.await_collection();
    stage.must(stage.image.read(0, block_bytes), "P1");
    stage.finish({});
  }
}

// A slow read keeps the shed back until the clone has read its origin's leaves.
SCENARIO(a_merge_down_takes_nothing_from_a_new_clone) {
  MergeStage stage(two_hosts(seed), Older::lacks_the_page);
  stage.remove_and_hold_the_merge(100ms);
  const auto& cloned = stage.begin(stage.try_clone(0, "clone", "kept"));
  stage.cluster.run_for(50ms);
  stage.hold_next_read_of_the_older_block(800ms);
  stage.begin(stage.image.read(8 * page_bytes, page_bytes));
  stage.wait_until([&] { return cloned.has_value(); }, "the clone is made");
  CheckedFile& clone = stage.open(1, "clone");
  stage.must(clone.set_access(Access::exclusive));
  stage.must(clone.read(0, page_bytes), "P11");
  stage.cluster.run_for(5s);
  stage.must(clone.read(0, page_bytes), "P11");
  stage.finish({});
}

// It has the older version's leaf from before the merge, and the newer's from long after.
SCENARIO(a_reader_lease_with_leaves_of_two_ages_misses_no_merged_page) {
  MergeStage stage(two_hosts(seed), Older::lacks_the_page);
  stage.must(stage.image.set_access(Access::none));
  stage.remove_and_hold_the_merge(100ms);
  CheckedFile& reader = stage.open(1, "image");
  stage.must(reader.set_access(Access::shared));
  stage.hold_next(
      [&](Life& sender, const san::CommandView& command) {
        return &sender == &stage.life(1) && command.operation == san::Operation::read &&
               command.ranges.front().first == stage.newers_leaf.copies[0].value;
      },
      500ms);
  stage.must(reader.read(0, page_bytes), "P1");
  require(!stage.tripwire.is_armed(), "progress", "the leaf was not read");
  stage.close(reader);
  stage.await_collection();
  stage.finish({});
}

SCENARIO(a_snapshot_can_be_read_on_any_host_throughout_a_merge_down) {
  for (const Older older : {Older::has_the_page, Older::lacks_the_page}) {
    ClusterOptions options = two_hosts(seed);
    options.array.service_delay = {100us, 3ms};
    MergeStage stage(options, older);
    CheckedFile& reader = stage.open(1, "image");
    if (seed % 2 == 0) stage.must(stage.image.set_access(Access::none));
    stage.begin(stage.remove("gone"));
    for (const Duration end = stage.cluster.world().elapsed() + 1s;
         stage.cluster.world().elapsed() < end;) {
      stage.must(reader.read(0, 2 * page_bytes), "P1");
      stage.must(stage.snapshots.read(stage.life(1), reader, "kept", 0), "P11");
    }
    stage.await_collection();
    stage.finish({});
  }
}

SCENARIO(a_crash_anywhere_in_a_merge_down_loses_nothing) {
  for (uint64_t step = 0;; ++step) {
    MergeStage stage(two_hosts(seed), seed % 2 == 0 ? Older::lacks_the_page : Older::has_the_page,
                     seed % 3 == 0 ? Newer::zeros : Newer::data);
    require(stage.verify(0, stage.image, "kept"), "P1", "lost");
    Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
    stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
    stage.begin(stage.remove("gone"));
    const bool struck = interruption.wait(2s);
    require(struck || step > 15, "progress", "it had only {} steps", step);
    stage.tripwire.disarm();
    if (!struck) stage.close(stage.image);
    if (struck && (seed + step) % 2 == 0) stage.cluster.start(0);
    interruption.wait_for_recovery();
    stage.await_collection();
    CheckedFile& next = stage.move_to(1);
    stage.must(next.read(0, block_bytes), "P1");
    for (const char* name : {"base", "kept"})
      require(stage.verify(1, next, name), "P1", "another snapshot is lost");
    stage.verify(1, next, "gone");
    stage.finish({});
    if (!struck) break;
  }
}

}  // namespace
}  // namespace atsfs::sim
