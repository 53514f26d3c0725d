// A file says which of its wide leaves are empty, and nobody reads those.
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/dice.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {
namespace {

// In the second and the third wide leaf, whose group is that of the first.
constexpr uint64_t near = 150 * block_bytes, far = 250 * block_bytes;

// The image has data in three leaves. Since the snapshot "s", only the first has changed.
class LeavesStage : public SnapshotStage {
 public:
  explicit LeavesStage(ClusterOptions options) : SnapshotStage(std::move(options)) {
    for (const uint64_t offset : {near, far}) must(image.write(offset, 8 * page_bytes));
    must(take("s"));
    must(image.write(0, page_bytes));
    must(image.publish());
    list = map().root().use_address(0);
    near_leaf = map().header({1}).leaf_address(wide_leaf_of(block_at(near)));
  }

  JournalledMap& map() { return *holder->handle().image().content()->map(); }
  // The next holder has nothing in memory.
  CheckedFile& hand_to(size_t host) {
    close(*holder);
    holder = &move_to(host);
    return *holder;
  }
  void read_all() {
    for (const uint64_t offset : {uint64_t(0), near, far})
      must(holder->read(offset, 8 * page_bytes), "P1");
  }
  Bytes page_at(Sector sector) {
    Bytes bytes(page_bytes);
    cluster.array().peek(sector, bytes);
    return bytes;
  }
  // How many times `action` has the second leaf read.
  uint64_t reads_of_the_near_leaf(const std::function<void()>& action) {
    uint64_t reads = 0;
    const auto tripwires = cluster.intercept;
    cluster.intercept = [&](Life& sender, const san::CommandView& command) {
      reads +=
          command.operation == san::Operation::read &&
          near_leaf.copies[0].value - command.ranges.front().first < command.ranges.front().count;
      return tripwires(sender, command);
    };
    action();
    cluster.intercept = tripwires;
    return reads;
  }
  // The second leaf gets a version, which is merged away. The next deletion finds it empty.
  void use_and_empty_the_near_leaf() {
    must(image.write(near, page_bytes));
    must(take("t"));
    must(remove("s"));
    cluster.run_for(5s);
    must(take("u"));
  }

  CheckedFile* holder = &image;
  PageAddress list, near_leaf;
};

SCENARIO(a_leaf_that_is_not_in_use_is_not_read) {
  LeavesStage stage(small_cluster(seed, 2));
  const uint64_t reads = stage.reads_of_the_near_leaf([&] {
    stage.hand_to(1);
    stage.read_all();
    stage.must(stage.snapshots.read(stage.life(0), *stage.holder, "s", near), "P11");
  });
  require(reads == 0, "progress", "an empty leaf was read");
  stage.finish({});
}

SCENARIO(a_leaf_that_was_emptied_is_written_again_without_being_read) {
  LeavesStage stage(small_cluster(seed, 2));
  stage.use_and_empty_the_near_leaf();
  require_consistent(stage.cluster);
  stage.must(stage.remove("t"));
  stage.cluster.run_for(5s);
  require_consistent(stage.cluster);
  const Bytes emptied = stage.page_at(stage.near_leaf.copies[1]);
  const uint64_t reads = stage.reads_of_the_near_leaf(
      [&] { stage.must(stage.hand_to(1).write(near + page_bytes, page_bytes)); });
  require(reads == 0, "progress", "an emptied leaf was read");
  stage.must(stage.holder->publish());
  stage.cluster.array().poke(stage.near_leaf.copies[1], emptied);  // as if that write was lost
  stage.must(stage.hand_to(0).write(near + 2 * page_bytes, page_bytes));
  stage.read_all();
  stage.finish({});
}

SCENARIO(an_upgraded_file_keeps_the_versions_that_it_had) {
  ClusterOptions options = small_cluster(seed, 2);
  options.format.features = Features::released() - Features::of(Feature::leaf_use);
  LeavesStage stage(options);
  stage.must(stage.image.write(near, page_bytes));
  require(stage.map().root().use_pages == 0, "format", "a feature was used before it was on");
  stage.must(stage.cluster.volume(0).switch_on({}));
  stage.must(stage.image.write(far, page_bytes));
  require(stage.map().root().use_pages == 1, "progress", "the file got no list");
  stage.hand_to(1);
  stage.read_all();
  stage.finish({});
}

SCENARIO(a_lost_list_of_leaves_in_use_costs_only_time) {
  LeavesStage stage(small_cluster(seed, 2));
  stage.must(stage.image.write(near, page_bytes));
  stage.must(stage.image.publish());
  for (const Sector copy : stage.list.copies)
    stage.cluster.array().poke(copy, Bytes(page_bytes, seed % 2 == 0 ? 0 : 0xA5));
  stage.hand_to(1);
  stage.read_all();
  stage.must(stage.holder->write(far, page_bytes));
  stage.hand_to(0);
  stage.read_all();
  require_consistent(stage.cluster);
  stage.finish({});
}

// As for any page of a map, checkpoints fail meanwhile, and the journal keeps what was answered.
SCENARIO(a_list_of_leaves_in_use_that_cannot_be_written_hides_no_leaf) {
  for (const bool crashes : {false, true}) {
    LeavesStage stage(small_cluster(seed, 2));
    const Sector bad = stage.list.copies[seed % 2];
    const Bytes leaf = stage.page_at(stage.near_leaf.copies[0]);
    stage.referee.note_failing_commands();
    const auto tripwires = stage.cluster.intercept;
    stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
      const bool is_bad = command.operation == san::Operation::write &&
                          bad.value - command.ranges.front().first < command.ranges.front().count;
      return is_bad ? refusal : san::Treatment{};
    };
    stage.must(stage.image.write(near, page_bytes));
    stage.must(stage.image.sync());
    require(!stage.cluster.run(stage.take("t")), "P11", "a snapshot lacks its checkpoint");
    stage.cluster.run_for(3s);
    require(stage.page_at(stage.near_leaf.copies[0]) == leaf, "format", "a leaf went first");
    stage.must(stage.open(1, "image").read(near, page_bytes), "P1");
    if (crashes) stage.faults.crash(stage.life(0));
    stage.cluster.run_for(2 * stage.window());
    stage.cluster.intercept = tripwires;
    if (crashes) stage.wait_for_recovery(stage.life(0));
    stage.holder = crashes ? &stage.move_to(1) : &stage.hand_to(1);
    stage.read_all();
    stage.finish({});
  }
}

SCENARIO(an_old_copy_of_the_list_is_gone_before_it_matters) {
  LeavesStage stage(small_cluster(seed, 2));
  const Bytes old = stage.page_at(stage.list.copies[1]);
  stage.must(stage.image.write(near, page_bytes));
  stage.must(stage.image.publish());
  stage.cluster.array().poke(stage.list.copies[1], old);  // as a crash between the two may leave it
  stage.must(stage.hand_to(1).write(near + page_bytes, page_bytes));
  stage.must(stage.holder->publish());
  stage.cluster.array().poke(stage.list.copies[0], Bytes(page_bytes, 0xA5));
  stage.hand_to(0);
  stage.read_all();
  stage.must(stage.holder->write(far, page_bytes));
  stage.finish({});
}

SCENARIO(a_crash_anywhere_in_emptying_a_leaf_and_using_it_again_loses_nothing) {
  for (uint64_t step = 0;; ++step) {
    LeavesStage stage(small_cluster(seed, 2));
    stage.use_and_empty_the_near_leaf();
    Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
    stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
    stage.begin([](LeavesStage& on) -> Task<Status> {
      Life& life = on.life(0);
      CO_TRY(co_await on.remove("t"));
      co_await life.runtime().sleep(50ms);
      CO_TRY(co_await on.image.publish());
      CO_TRY(co_await on.image.write(near + page_bytes, page_bytes));
      CO_TRY(co_await on.image.write(far, page_bytes));
      co_return co_await on.image.publish();
    }(stage));
    const bool struck = interruption.wait(1s);
    require(struck || step > 20, "progress", "it had only {} steps", step);
    stage.tripwire.disarm();
    if (!struck) stage.close(stage.image);
    if (struck && (seed + step) % 2 == 0) stage.cluster.start(0);
    interruption.wait_for_recovery();
    stage.holder = &stage.move_to(1);
    stage.read_all();
    stage.finish({});
    if (!struck) break;
  }
}

// Each night has skewed writes and trims, a snapshot and a deletion, and most have a crash in
// those.
void run_thirty_nights(ClusterOptions options) {
  const uint64_t seed = options.seed;
  constexpr size_t kept = 3;
  constexpr std::array<uint64_t, 5> blocks{0, 1, 150, 250, 1700};
  options.is_poisoned = true;
  SnapshotStage stage(options);
  Dice dice(seed);
  CheckedFile* file = &stage.image;
  size_t host = 0;
  std::vector<std::string> names;
  std::set<uint64_t> touched;
  for (int night = 0; night < 30; ++night) {
    for (int change = 0; change < 6; ++change) {
      const uint64_t offset = blocks[dice.below(1 + dice.below(blocks.size()))] * block_bytes +
                              dice.below(1 + dice.below(12)) * 2 * page_bytes;
      touched.insert(offset);
      stage.must(dice.one_in(5) ? file->zero(offset, page_bytes, ZeroMode::punch, true)
                                : file->write(offset, dice.spread(1, 3) * page_bytes));
    }
    names.push_back(fmt::format("{:02}", night));
    stage.must(stage.snapshots.take(stage.life(host), *file, names.back()), "P11");
    if (names.size() > kept) {
      const auto doomed = names.begin() + ptrdiff_t(dice.one_in(3) ? dice.below(kept) : 0);
      Interruption interruption(stage, all_manners[dice.below(all_manners.size())]);
      stage.tripwire.arm_for_step(stage.life(host), dice.below(60), interruption.action());
      stage.begin(stage.snapshots.remove(stage.life(host), *file, *doomed));
      if (interruption.wait(500ms)) {
        interruption.wait_for_recovery();
        stage.mount(host);
        host = 1 - host;
        file = &stage.move_to(host);
        const Status again =
            stage.cluster.run(stage.snapshots.remove(stage.life(host), *file, *doomed));
        require(again || failed_with(again, Code::not_found), "P11", "it cannot be deleted");
      }
      stage.tripwire.disarm();
      names.erase(doomed);
    }
    for (const uint64_t offset : touched) {
      stage.must(file->read(offset, 3 * page_bytes), "P1");
      for (const std::string& name : names)
        stage.must(stage.snapshots.read(stage.life(dice.below(2)), *file, name, offset), "P11");
    }
  }
  stage.finish();
}

SCENARIO(thirty_nights_with_crashes_keep_every_snapshot_and_leak_no_block) {
  run_thirty_nights(small_cluster(seed, 2));
}

SCENARIO(thirty_nights_with_crashes_and_packs_keep_every_snapshot_and_leak_no_block) {
  ClusterOptions options = small_cluster(seed, 2);
  options.mount.fewest_to_pack = 1;
  run_thirty_nights(options);
}

}  // namespace
}  // namespace atsfs::sim
