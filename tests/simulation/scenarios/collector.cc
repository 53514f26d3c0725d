// The collector: it gives back all that deleted snapshots held, and nobody notices.
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/garbage.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"
#include "volume/snapshots.h"

namespace atsfs::sim {
namespace {

// Since the snapshot "s", the first page of the image has changed. So deleting that fills the rest
// of the MiB from `old_block`, and then frees it.
class CollectorStage : public SnapshotStage {
 public:
  explicit CollectorStage(ClusterOptions options) : SnapshotStage(std::move(options)) {
    must(image.write(0, block_bytes));
    old_block = first_sector(image.handle().image().content()->root().entries[0].block());
    must(take("s"));
    must(image.write(0, page_bytes));
    must(image.sync());
    cluster.run_for(3s);  // so that a reader with no lease may lag no more
  }

  uint64_t blocks_in_files() { return require_consistent(cluster).blocks.in_files; }
  void await_collection() {
    cluster.run_for(1500ms);  // for a checkpoint
    for (int look = 0; look < 60 && !find_garbage(cluster).is_gone(); ++look) cluster.run_for(1s);
    require(find_garbage(cluster).is_gone(), "P5", "the garbage was never collected");
  }
  bool reads_the_old_block(const san::CommandView& command) const {
    return command.operation == san::Operation::read &&
           command.ranges.front().first - old_block.value < block_sectors;
  }
  // Returns with the fill's first write on its way, for so long.
  void remove_and_hold_the_fill(Duration duration) {
    hold_next_data_write(duration);
    must(remove("s"));
    wait_until([&] { return !tripwire.is_armed(); }, "the fill has begun");
  }
  void hold_next_read_of_the_old_block(Duration duration) {
    tripwire.arm([this](Life&, const auto& command) { return reads_the_old_block(command); }, 0,
                 [=, this](Life& sender, const san::CommandView& command) {
                   return faults.hold(sender, command.id, san::Effect::hold_in_fabric, duration);
                 });
  }

  Sector old_block;
};

// Freed blocks are zeroed at once, so a reader of one notices.
ClusterOptions two_hosts(uint64_t seed) {
  ClusterOptions options = small_cluster(seed, 2);
  options.mount.pool_blocks = 8;
  return options;
}

SCENARIO(deleted_snapshots_give_all_their_space_back) {
  for (const bool is_running : {true, false}) {
    CollectorStage stage(two_hosts(seed));
    stage.must(stage.take("middle"));
    stage.must(stage.image.write(3 * page_bytes, page_bytes));
    stage.must(stage.image.zero(block_bytes, page_bytes, ZeroMode::punch, true));
    stage.must(stage.take("last"));
    stage.must(stage.image.zero(0, block_bytes, ZeroMode::punch, true));
    require(stage.blocks_in_files() == 4, "progress", "the versions are not as meant");

    stage.must(stage.remove("middle"));
    stage.await_collection();
    require(stage.blocks_in_files() == 3, "P5", "two versions were not merged");
    require(stage.verify(0, stage.image, "s") && stage.verify(0, stage.image, "last"), "P1",
            "lost");
    stage.must(stage.remove("last"));
    stage.must(stage.remove("s"));
    if (!is_running) stage.close(stage.image);
    stage.await_collection();
    require(stage.blocks_in_files() == 1, "P5", "the image has more blocks than it needs");
    stage.finish();
  }
}

SCENARIO(a_write_during_a_fill_is_not_undone) {
  for (const ThreadId thread : {the_core, ThreadId{1}}) {
    CollectorStage stage(with_workers(seed));
    stage.image.use_thread(thread);
    stage.remove_and_hold_the_fill(300ms);
    const Duration began = stage.cluster.world().elapsed();
    stage.must(stage.image.write(0, page_bytes));
    stage.must(stage.image.read(0, 4 * page_bytes));
    require(stage.cluster.world().elapsed() - began < 100ms, "P9", "a request waited for a fill");
    stage.must(stage.image.write(page_bytes, page_bytes));
    stage.await_collection();
    stage.must(stage.image.read(0, 4 * page_bytes));
    stage.finish({});
  }
}

SCENARIO(a_fill_does_not_outlive_a_trim) {
  CollectorStage stage(two_hosts(seed));
  stage.remove_and_hold_the_fill(100ms);
  stage.must(stage.image.zero(0, block_bytes, ZeroMode::punch, true));
  stage.must(stage.image.write(0, page_bytes));
  stage.await_collection();
  stage.must(stage.image.read(0, 4 * page_bytes));
  stage.finish({});
}

SCENARIO(a_misread_is_not_copied_by_a_fill) {
  CollectorStage stage(two_hosts(seed));
  stage.tripwire.arm(
      [&](Life&, const auto& command) { return stage.reads_the_old_block(command); }, seed % 2,
      [](Life&, const auto&) { return san::Treatment{.effect = san::Effect::flip_bit}; });
  stage.must(stage.remove("s"));
  stage.await_collection();
  require(!stage.tripwire.is_armed(), "progress", "nothing was misread");
  stage.must(stage.image.read(0, block_bytes));
  stage.finish({});
}

SCENARIO(a_fill_that_fails_keeps_only_its_own_block) {
  CollectorStage stage(two_hosts(seed));
  stage.must(stage.image.write(block_bytes, page_bytes));
  stage.referee.note_failing_commands();
  const auto tripwires = stage.cluster.intercept;
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
    return stage.reads_the_old_block(command) ? refusal : san::Treatment{};
  };
  stage.must(stage.remove("s"));
  stage.cluster.run_for(10s);
  require(stage.blocks_in_files() == 3, "P5", "a bad sector held up another MiB");
  stage.cluster.intercept = tripwires;
  stage.finish({});
}

// The read is placed before the fill, and reaches the array long after.
SCENARIO(a_slow_read_gets_no_block_that_has_been_collected) {
  for (const size_t host : {0, 1}) {
    CollectorStage stage(two_hosts(seed));
    CheckedFile& reader = stage.open(host, "image");
    stage.remove_and_hold_the_fill(100ms);
    stage.must(reader.read(block_bytes, page_bytes));
    stage.hold_next_read_of_the_old_block(500ms);
    stage.must(reader.read(page_bytes, page_bytes));
    stage.finish({});
  }
}

// In a background turn, readers on other hosts go by the last checkpoint alone.
SCENARIO(a_stopped_image_can_be_read_throughout_its_collection) {
  ClusterOptions options = two_hosts(seed);
  options.array.service_delay = {1ms, 1ms};
  CollectorStage stage(options);
  CheckedFile& reader = stage.open(1, "image");
  stage.remove_and_hold_the_fill(20ms);
  stage.close(stage.image);
  // The turn's release is slow, so there are reads between the drop and the next checkpoint.
  stage.tripwire.arm(
      [&](Life&, const san::CommandView& command) {
        return writes_a(WideLeaf::magic, command) &&
               stage.life(0).volume().counters().blocks_freed > 0;
      },
      0,
      [&](Life& sender, const san::CommandView& command) {
        return stage.faults.hold(sender, command.id, san::Effect::hold_in_fabric, 200ms);
      });
  for (const Duration end = stage.cluster.world().elapsed() + 3s;
       stage.cluster.world().elapsed() < end;) {
    stage.must(reader.read(block_bytes - page_bytes, page_bytes));
  }
  require(find_garbage(stage.cluster).is_gone(), "P5", "a reader held up the collection");
  stage.finish({});
}

// The reader may hold its lease for days. So a full volume must say so, or the guest gets an error.
SCENARIO(a_collection_waits_for_a_reader_lease_and_promises_nothing_meanwhile) {
  CollectorStage stage(two_hosts(seed));
  stage.referee.note_scarcity();
  CheckedFile& ballast = stage.create(0, "ballast");
  stage.remove_and_hold_the_fill(20ms);
  stage.close(stage.image);
  CheckedFile& reader = stage.open(1, "image");
  stage.must(reader.set_access(Access::shared));
  stage.must(reader.read(block_bytes - page_bytes, page_bytes));
  stage.cluster.run_for(5s);
  stage.must(reader.read(block_bytes - page_bytes, page_bytes));

  Status status;
  for (uint64_t block = 0; status; ++block) {
    status = stage.cluster.run(ballast.write(block * block_bytes, page_bytes));
  }
  require(failed_with(status, Code::no_space), "P7", "a full volume said: {}",
          status.error().message);
  stage.close(reader);
  stage.await_collection();
  stage.finish({});
}

// The newest version of the first MiB is zeros, and there is no block to give it.
SCENARIO(a_deletion_on_a_full_volume_serves_the_write_that_follows) {
  for (const size_t host : {0, 1}) {
    CollectorStage stage(two_hosts(seed));
    stage.referee.note_scarcity();
    stage.must(stage.take("second"));
    stage.must(stage.image.zero(page_bytes, page_bytes, ZeroMode::punch, true));
    CheckedFile& ballast = stage.create(host, "ballast");
    uint64_t end = 0;
    while (stage.cluster.run(ballast.write(end, page_bytes))) end += block_bytes;
    stage.must(stage.remove("s"));
    stage.must(stage.image.handle().image().context().tidy_queue.announced());
    const Duration began = stage.cluster.world().elapsed();
    stage.must(ballast.write(end, page_bytes), "P7");
    stage.must(stage.remove("second"));
    require(failed_with(stage.cluster.run(ballast.write(end + block_bytes, 1)), Code::no_space) &&
                stage.cluster.world().elapsed() - began < 10s,
            "P7", "the volume was slow to give space, or to refuse it");
    stage.must(stage.image.read(0, block_bytes));
    stage.finish();
  }
}

SCENARIO(space_comes_back_from_under_zeros_with_no_block_to_spare) {
  CollectorStage stage(two_hosts(seed));
  stage.referee.note_scarcity();
  stage.must(stage.take("second"));
  stage.must(stage.image.zero(page_bytes, page_bytes, ZeroMode::punch, true));
  CheckedFile& ballast = stage.create(0, "ballast");
  uint64_t end = 0;
  while (stage.cluster.run(ballast.write(end, page_bytes))) end += block_bytes;
  stage.must(stage.remove("second"));
  stage.must(stage.remove("s"));
  stage.must(ballast.write(end, page_bytes), "P7");
  stage.must(stage.image.read(0, block_bytes));
  stage.finish();
}

SCENARIO(a_migration_waits_for_no_collection_and_its_target_goes_on_with_it) {
  constexpr uint64_t mebibytes = 12;
  constexpr Duration round_trip = 5ms;
  ClusterOptions options = two_hosts(seed);
  options.array.service_delay = {round_trip, round_trip};
  CollectorStage stage(options);
  auto migrate = [&](CheckedFile& from, size_t host) -> std::pair<CheckedFile*, Duration> {
    CheckedFile& to = stage.open(host, "image");
    const Duration began = stage.cluster.world().elapsed();
    stage.must(from.set_access(Access::none));
    stage.must(to.set_access(Access::exclusive));
    return {&to, stage.cluster.world().elapsed() - began};
  };
  stage.must(stage.remove("s"));
  stage.populate(stage.image, 0, mebibytes);
  stage.must(stage.take("t"));
  for (uint64_t page = 0; page < mebibytes * pages_per_block; page += 16) {
    stage.must(stage.image.write(page * page_bytes, page_bytes));
  }
  stage.must(stage.remove("t"));
  stage.cluster.run_for(8 * round_trip);

  const auto [target, under_way] = migrate(stage.image, 1);
  require(stage.blocks_in_files() > mebibytes, "progress", "the collection was over");
  stage.await_collection();
  stage.must(target->write(0, page_bytes));
  const Duration calm = migrate(*target, 0).second;
  require(under_way <= calm + 8 * round_trip, "P9", "a migration took {}, and not {}",
          format_duration(under_way), format_duration(calm));
  stage.finish({});
}

// No host knows of the collection, as when a sweep has passed the file by because of that very
// turn.
SCENARIO(a_turn_for_a_snapshot_takes_on_the_collection_that_it_finds) {
  // With packs, the snapshot itself starts one too.
  for (const Features off : {Features{}, Features::of(Feature::packs)}) {
    ClusterOptions options = two_hosts(seed);
    options.format.features = Features::released() - off;
    CollectorStage stage(options);
    TidyQueue& queue = stage.image.handle().image().context().tidy_queue;
    const FileId image = stage.image.id();
    stage.remove_and_hold_the_fill(20ms);
    stage.close(stage.image);
    stage.cluster.run_for(100ms);
    require(!queue.jobs().at(image).running, "progress", "the collection went on too soon");
    queue.jobs().erase(image);
    stage.must(stage.cluster.volume(1).snapshots().create({image}, "next"));
    stage.await_collection();
    stage.finish({});
  }
}

SCENARIO(the_space_that_a_collection_will_free_is_announced) {
  CollectorStage stage(two_hosts(seed));
  stage.must(stage.image.write(block_bytes, page_bytes));
  stage.must(stage.image.write(2 * block_bytes, page_bytes));  // over a hole, so it frees nothing
  auto pending = [&] { return stage.life(0).volume().counters().blocks_waiting_to_be_freed; };
  stage.remove_and_hold_the_fill(900ms);
  stage.cluster.run_for(600ms);
  require(pending() == 2, "P5", "{} blocks are said to be waiting", pending());
  stage.await_collection();
  require(pending() == 0, "P5", "{} blocks are still said to be waiting", pending());
  stage.finish({});
}

SCENARIO(a_crash_anywhere_in_a_collection_loses_nothing) {
  for (uint64_t step = 0;; ++step) {
    CollectorStage stage(two_hosts(seed));
    stage.must(stage.image.zero(block_bytes, page_bytes, ZeroMode::punch, true));
    stage.must(stage.take("kept"));
    stage.must(stage.image.write(page_bytes, page_bytes));
    Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
    stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
    stage.begin(stage.remove("s"));
    const bool struck = interruption.wait(2s);
    require(struck || step > 20, "progress", "it had only {} steps", step);
    stage.tripwire.disarm();
    if (!struck) stage.close(stage.image);
    if (struck && (seed + step) % 2 == 0) stage.cluster.start(0);
    interruption.wait_for_recovery();
    stage.await_collection();
    CheckedFile& next = stage.move_to(1);
    stage.must(next.read(0, block_bytes), "P1");
    require(stage.verify(1, next, "kept"), "P1", "the other snapshot is lost");
    stage.verify(1, next, "s");
    stage.finish({});
    if (!struck) break;
  }
}

// All that the rollback leaves behind is a trim, which has no block.
SCENARIO(a_branch_leaves_the_table_only_after_all_that_it_hides) {
  RolledBackFile stage(seed);
  Content& content = *stage.file->image().content();
  for (const char* name : {"short", "long"}) stage.must(remove_snapshot(content, name));
  stage.must(take_snapshots({&content}, "last", {}));
  stage.cluster.run_for(5s);
  stage.must(stage.file->zero(0, block_bytes, ZeroMode::punch, true));
  stage.must(RolledBackFile::roll(*stage.file, "last"));
  stage.cluster.run_for(5s);
  require(stage.read_all(*stage.file) == stage.contents[""], "P1", "a trim has come back");
  require(find_garbage(stage.cluster).branches == 0, "P5", "the branch has stayed");
  stage.must(stage.file->close());
  delete_snapshots_of(stage, 0, "disk");
  stage.must(stage.cluster.volume(0).unlink(root_directory, "disk"));
  stage.finish({});
}

}  // namespace
}  // namespace atsfs::sim
