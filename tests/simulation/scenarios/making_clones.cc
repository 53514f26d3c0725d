// The command that makes a clone: what it writes, what it refuses, and its races.
#include "layout/snapshot_request.h"
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/clone_stage.h"

namespace atsfs::sim {
namespace {

bool is_data_write(Life&, const san::CommandView& command) { return writes_data(command); }
bool is_table_write(Life&, const san::CommandView& command) {
  return writes_a(SnapshotTable::magic, command);
}

Tripwire::Action hold_for(Stage& stage, Duration duration) {
  return [&stage, duration](Life& sender, const san::CommandView& command) {
    return stage.faults.hold(sender, command.id, san::Effect::hold_in_fabric, duration);
  };
}

// Takes every free block, so that whoever still reads a freed one notices.
void use_all_space(Stage& stage) {
  stage.referee.note_scarcity();
  CheckedFile& filler = stage.create(0, "all space");
  for (uint64_t at = 0; stage.cluster.run(filler.write(at, 4 * page_bytes)); at += block_bytes) {
  }
}

SCENARIO(only_the_first_clone_writes_to_its_image_or_needs_its_holder) {
  CloneStage stage(small_cluster(seed, 3));
  stage.clone(1, "first");
  const Geometry& geometry = stage.cluster.geometry();
  const PageAddress table = stage.image.handle().image().content()->root().table_address();
  const FileIndex index = stage.image_id.index;
  const std::set<Sector> shared{geometry.lease(index), geometry.inode(index),
                                xattr_address(geometry, index, request_xattr),
                                root_address(geometry, index).copies[0], table.copies[0]};
  stage.cluster.run_for(stage.window());
  stage.faults.crash(stage.life(0));
  stage.tripwire.arm(
      [&](Life&, const san::CommandView& command) {
        return is_step(command, geometry) && !command.ranges.empty() &&
               shared.contains({command.ranges.front().first});
      },
      0, [](Life&, const auto&) { return san::Treatment{}; });
  const Duration began = stage.cluster.world().elapsed();
  stage.must(stage.clone(2, "second").verify());
  require(stage.cluster.world().elapsed() - began < 100ms && stage.tripwire.is_armed(), "P9",
          "a later clone needed its image");
  stage.finish({});
}

SCENARIO(a_refused_clone_changes_nothing) {
  CloneStage stage(small_cluster(seed, 2));
  auto expect = [&](Code code, std::string name) {
    require(failed_with(stage.cluster.run(stage.try_clone(1, name)), code), "P11",
            "'{:.20}' was not refused", name);
  };
  expect(Code::exists, "image");
  use_all_space(stage);
  expect(Code::no_space, "clone");
  const SnapshotTable& table = stage.image.handle().image().content()->map()->epochs().table();
  require(table.find("base")->state == SnapshotState::plain, "P11", "the snapshot has changed");
  stage.must(stage.remove("base"));
  expect(Code::not_found, "clone");
  stage.finish({});
}

// The image's scrub needs a block, and the tidier comes for the image while the command has it.
SCENARIO(a_snapshot_on_a_full_volume_keeps_nobody_from_hearing_that_it_is_full) {
  ClusterOptions options = small_cluster(seed, 2);
  fit_array(options, 8);  // so that 2% is nothing
  CloneStage stage(options);
  use_all_space(stage);
  stage.must(stage.image.truncate(700));
  stage.close(stage.image);
  const auto& taken =
      stage.begin(stage.cluster.volume(0).snapshots().create({stage.image_id}, "s"));
  stage.cluster.run_for(10s);
  require(taken && failed_with(*taken, Code::no_space), "P7", "the command was not refused");
  stage.finish({});
}

// Deleting "base" makes the collector fill what "later" sees. A clone keeps the leaves that it has
// read, so the fill must be in the checkpoint before the first clone, or never happen.
SCENARIO(a_first_clone_meets_a_fill) {
  // The larger change is filled upwards, and the smaller downwards.
  for (const auto& [fill_begins_first, pages] :
       {std::pair(true, 200), {false, 200}, {true, 1}, {false, 1}}) {
    CloneStage stage(small_cluster(seed, 2));
    stage.must(stage.image.write(0, page_bytes));
    if (pages > 1) stage.must(stage.image.write(8 * page_bytes, pages * page_bytes));
    stage.must(stage.take("later"));
    if (fill_begins_first) stage.tripwire.arm(is_data_write, 0, hold_for(stage, 200ms));
    stage.begin(stage.remove("base"));
    if (fill_begins_first) {
      stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the fill has begun");
      stage.tripwire.arm(
          [](Life&, const auto& command) { return writes_a(WideLeaf::magic, command); }, 0,
          hold_for(stage, 600ms));
    } else {
      stage.tripwire.arm(is_table_write, 2, [&](Life& sender, const san::CommandView& command) {
        stage.tripwire.arm(is_data_write, 0, hold_for(stage, 900ms));
        return hold_for(stage, 600ms)(sender, command);
      });
    }
    stage.must(stage.try_clone(0, "clone", "later"));
    CheckedFile& clone = stage.open(1, "clone");
    stage.must(clone.set_access(Access::exclusive));
    stage.must(clone.verify());
    stage.tripwire.disarm();
    stage.cluster.run_for(10s);
    use_all_space(stage);
    stage.must(clone.verify());
    stage.finish({});
  }
}

SCENARIO(a_clone_is_whole_or_refused_if_its_snapshot_is_deleted_at_any_step) {
  size_t made = 0, refused = 0;
  for (uint64_t step = 0;; ++step) {
    CloneStage stage(small_cluster(seed, 2));
    stage.must(stage.cluster.volume(0).snapshots().make_clonable(stage.image_id, "base"));
    stage.must(stage.image.zero(0, 2 * block_bytes, ZeroMode::punch, true));
    stage.tripwire.arm_for_step(stage.life(1), step, hold_for(stage, 900ms));
    const auto& cloned = stage.begin(stage.try_clone(1, "clone"));
    stage.wait_until([&] { return cloned || !stage.tripwire.is_armed(); }, "the step has come");
    const bool is_past_the_end = stage.tripwire.is_armed();
    stage.tripwire.disarm();
    stage.must(stage.remove("base"));
    stage.cluster.run_for(10s);
    require(cloned && (*cloned || failed_with(*cloned, Code::not_found)), "P11",
            "no clear answer at step {}", step);
    ++(*cloned ? made : refused);
    use_all_space(stage);
    stage.finish({});
    if (is_past_the_end) break;
  }
  require(made > 0 && refused > 0, "progress", "{} were made and {} refused", made, refused);
}

SCENARIO(a_first_clone_outlasts_a_crash_of_the_holder_at_any_step) {
  for (uint64_t step = 0;; ++step) {
    CloneStage stage(small_cluster(seed, 3));
    stage.must(stage.image.write(0, page_bytes));
    Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
    stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
    CheckedFile& clone = stage.clone(1, "clone");
    const bool is_past_the_end = stage.tripwire.is_armed();
    stage.tripwire.disarm();
    stage.must(clone.verify());
    interruption.wait_for_recovery();
    stage.finish({});
    if (is_past_the_end) return require(step > 4, "progress", "it had only {} steps", step);
  }
}

}  // namespace
}  // namespace atsfs::sim
