// Small versions that a snapshot has sealed move into shared blocks, and nobody notices.
#include "layout/packing.h"

#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/dice.h"
#include "tests/simulation/garbage.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/clone_stage.h"

namespace atsfs::sim {
namespace {

// In three wide leaves.
constexpr std::array<uint64_t, 5> blocks{0, 1, 2, 150, 1750};

// Freed blocks are zeroed at once, so a reader of one notices.
ClusterOptions packing_hosts(uint64_t seed, ClusterOptions options = {}) {
  if (options.workers == 0) options = small_cluster(seed, 2);
  options.mount.pool_blocks = 8;
  options.mount.fewest_to_pack = 1;
  return options;
}

// Each of those MiB has data under the snapshot "full", and a few pages have changed since.
class PackStage : public CloneStage {
 public:
  explicit PackStage(ClusterOptions options) : CloneStage(std::move(options)) {
    must(remove("base"));
    for (const uint64_t block : blocks) must(image.write(block * block_bytes, 12 * page_bytes));
    must(take("full"));
    change(0);
    await_collection();
    cluster.run_for(2s);  // so that a reader with no lease may lag no more
  }

  JournalledMap& map() { return *holder->handle().image().content()->map(); }
  void change(uint64_t page) {
    for (const uint64_t block : blocks) {
      must(holder->write(block * block_bytes + page * page_bytes, 2 * page_bytes));
      must(holder->write(block * block_bytes + (page + 5) * page_bytes, page_bytes));
    }
  }
  Versions versions_at(uint64_t block) {
    must(map().load({uint32_t(block)}));
    return map().loaded_versions({uint32_t(block)});
  }
  size_t packed_versions() {
    size_t count = 0;
    for (const uint64_t block : blocks)
      count += std::ranges::count_if(versions_at(block), &Version::is_packed);
    return count;
  }
  void await_collection() {
    cluster.run_for(1500ms);  // for a checkpoint
    for (int look = 0; look < 60 && !find_garbage(cluster).is_gone(); ++look) cluster.run_for(1s);
    require(find_garbage(cluster).is_gone(), "P5", "the garbage was never collected");
  }
  void take_and_pack(std::string name) {
    must(take(std::move(name)));
    await_collection();
  }
  void read_all(std::initializer_list<const char*> names, size_t host = 0) {
    for (const uint64_t block : blocks) {
      must(holder->read(block * block_bytes + 100, 12 * page_bytes), "P1");
      must(holder->read(block * block_bytes + 5 * page_bytes, page_bytes), "P1");
      for (const char* name : names)
        must(snapshots.read(life(host), *holder, name, block * block_bytes), "P11");
    }
  }
  void hold_next(Tripwire::Filter filter, Duration duration) {
    tripwire.arm(std::move(filter), 0, [=, this](Life& sender, const san::CommandView& command) {
      return faults.hold(sender, command.id, san::Effect::hold_in_fabric, duration);
    });
  }
  // Returns with the pack's write on its way, for so long.
  void take_and_hold_the_pack(std::string name, Duration duration) {
    hold_next_data_write(duration);
    must(take(std::move(name)));
    wait_until([&] { return !tripwire.is_armed(); }, "the pack is being written");
  }
  // Every block that was free is then another file's. Returns that, and where it could not write.
  std::pair<CheckedFile*, uint64_t> fill_the_volume(size_t host) {
    referee.note_scarcity();
    CheckedFile& ballast = create(host, "ballast");
    uint64_t end = 0;
    while (cluster.run(ballast.write(end, page_bytes))) end += block_bytes;
    return {&ballast, end};
  }
  void refuse(std::function<bool(const san::CommandView&)> is_refused, auto action) {
    referee.note_failing_commands();
    const auto tripwires = cluster.intercept;
    cluster.intercept = [&](Life&, const san::CommandView& command) {
      return is_refused(command) ? refusal : san::Treatment{};
    };
    action();
    cluster.intercept = tripwires;
  }

  CheckedFile* holder = &image;
};

bool reads_from(Sector first, uint64_t sectors, const san::CommandView& command) {
  return command.operation == san::Operation::read &&
         command.ranges.front().first < first.value + sectors &&
         first.value < command.ranges.front().first + command.ranges.front().count;
}

SCENARIO(sealed_versions_share_a_block) {
  for (const ThreadId thread : {the_core, ThreadId{1}}) {
    PackStage stage(packing_hosts(seed, with_workers(seed)));
    stage.image.use_thread(thread);
    const uint32_t before = stage.map().root().live_blocks;
    stage.take_and_pack("day");
    stage.read_all({"full", "day"});
    const uint32_t after = stage.map().root().live_blocks;
    require(after == before - blocks.size() + 1, "progress", "{} blocks became {}", before, after);
    require_consistent(stage.cluster);
    stage.change(1);
    stage.read_all({"full", "day"}, 1);
    stage.finish();
  }
}

SCENARIO(nothing_is_packed_before_the_upgrade) {
  ClusterOptions options = packing_hosts(seed);
  options.format.features = Features::released() - Features::of(Feature::packs);
  PackStage stage(options);
  stage.take_and_pack("day");
  stage.change(1);
  stage.must(stage.take("next"));
  stage.must(stage.remove("next"));
  stage.await_collection();
  require(stage.packed_versions() == 0 && stage.map().root().packings == 0, "format", "it packed");
  stage.finish({});
}

SCENARIO(a_full_volume_merges_packed_versions_and_frees_their_packs) {
  PackStage stage(packing_hosts(seed));
  stage.take_and_pack("one");
  stage.change(1);
  stage.take_and_pack("two");
  require(stage.packed_versions() == 2 * blocks.size(), "progress", "some were not packed");
  const auto [ballast, end] = stage.fill_the_volume(seed % 2);
  stage.must(stage.remove("one"));
  stage.must(stage.remove("full"));
  stage.must(stage.image.handle().image().context().tidy_queue.announced());
  stage.must(ballast->write(end, page_bytes), "P7");
  stage.await_collection();
  require(stage.map().root().live_blocks == blocks.size(), "P5", "a pack is left");
  stage.read_all({"two"});
  stage.finish();
}

SCENARIO(two_packed_versions_are_merged_and_packed_again) {
  PackStage stage(packing_hosts(seed));
  stage.take_and_pack("one");
  stage.change(1);
  stage.take_and_pack("two");
  stage.read_all({"full", "one", "two"});
  // Two are unpacked at a time, and then get a pack.
  const uint32_t most = stage.map().root().live_blocks + 4;
  stage.must(stage.remove("one"));
  stage.wait_until(
      [&] {
        require(stage.map().root().live_blocks <= most, "P5", "a deletion took much space");
        return !stage.map().root().collection_due;
      },
      "the collection has ended");
  require(stage.packed_versions() == blocks.size() &&
              stage.map().root().live_blocks == blocks.size() + 3,
          "P5", "they were not merged and packed");
  stage.read_all({"full", "two"});
  stage.finish();
}

SCENARIO(packed_versions_that_could_not_be_packed_again_are_not_merged) {
  for (const bool is_nearly_full : {false, true}) {
    PackStage stage(packing_hosts(seed));
    stage.take_and_pack("one");
    stage.change(1);
    stage.take_and_pack("two");
    if (is_nearly_full) {
      const auto [ballast, end] = stage.fill_the_volume(0);
      stage.must(ballast->truncate(end - 3 * block_bytes));
    } else {
      stage.must(stage.remove("two"));
    }
    const uint32_t before = stage.map().root().live_blocks;
    stage.must(stage.remove("one"));
    stage.cluster.run_for(10s);
    require(stage.map().root().live_blocks == before, "P7", "a deletion took space");
    stage.read_all({"full"});
    stage.finish({});
  }
}

SCENARIO(a_bad_page_in_a_pack_keeps_no_other_version_unpacked) {
  PackStage stage(packing_hosts(seed));
  stage.take_and_pack("one");
  stage.change(1);
  stage.take_and_pack("two");
  const Version victim = stage.versions_at(1).at(seed % 2);
  const Sector bad = first_sector(victim.packed.pack) + victim.packed.first * page_sectors;
  uint64_t attempts = 0;
  auto is_bad = [&](const auto& command) { return reads_from(bad, 1, command) && ++attempts > 0; };
  stage.refuse(is_bad, [&] {
    stage.must(stage.remove("one"));
    stage.cluster.run_for(10s);
    attempts = 0;
    stage.cluster.run_for(10s);
  });
  for (const uint64_t block : blocks) {
    const Versions versions = stage.versions_at(block);
    require(block == 1 || (versions.size() == 2 && versions[0].is_packed()), "P5",
            "MiB {} was not packed again", block);
  }
  require(attempts < 50, "progress", "the bad page was read {} times", attempts);
  stage.read_all({"full", "two"});
  stage.finish({});
}

SCENARIO(a_packed_version_that_no_snapshot_sees_is_not_written_to) {
  PackStage stage(packing_hosts(seed));
  stage.take_and_pack("day");
  stage.must(stage.remove("day"));
  stage.await_collection();
  stage.must(stage.image.zero(0, page_bytes, ZeroMode::punch, true));
  stage.must(stage.image.read(0, 8 * page_bytes), "P1");
  stage.must(stage.image.zero(block_bytes, block_bytes, ZeroMode::punch, true));
  stage.must(stage.image.write(2 * block_bytes + 100, page_bytes));
  stage.read_all({"full"});
  stage.take_and_pack("next");
  stage.read_all({"full", "next"});
  stage.finish();
}

// The packed version hides all of the one under it, and so outlives that.
SCENARIO(a_trim_frees_the_packs_of_a_file_that_has_no_snapshot_left) {
  PackStage stage(packing_hosts(seed));
  stage.take_and_pack("day");
  CheckedFile& clone = stage.clone(0, "clone", "day");
  stage.holder = &clone;
  stage.must(clone.set_access(Access::exclusive));
  for (const char* name : {"one", "two"}) {
    stage.change(0);
    stage.must(stage.snapshots.take(stage.life(0), clone, name));
    stage.await_collection();
  }
  delete_snapshots_of(stage, 0, "clone");
  stage.await_collection();
  require(stage.packed_versions() == blocks.size(), "progress", "no packed version is left");
  for (const uint64_t block : blocks)
    stage.must(clone.zero(block * block_bytes, block_bytes, ZeroMode::punch, true));
  stage.await_collection();
  require(stage.map().root().live_blocks == 0, "P5", "a pack is left");
  stage.read_all({});
  stage.finish();
}

// The last version cannot be read, so the pack's own entry lies beyond all that are in it.
SCENARIO(a_survey_that_a_peer_has_overtaken_frees_no_pack) {
  PackStage stage(packing_hosts(seed));
  const Version last = stage.versions_at(blocks.back()).at(0);
  const LeafIndex its_leaf = wide_leaf_of({uint32_t(blocks.back())});
  const Sector leaf = stage.map().header(last.plane).leaf_address(its_leaf).copies[0];
  TidyQueue& queue = stage.image.handle().image().context().tidy_queue;
  stage.must(stage.image.set_access(Access::none));
  stage.hold_next([&](Life&, const auto& command) { return reads_from(leaf, 1, command); }, 200ms);
  stage.must(stage.take("day"));
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the survey is near its end");
  TidyQueue::Job& job = queue.jobs().at(stage.image_id);
  stage.wait_until([&] { return !job.running; }, "its turn is over");
  job.not_before += 1h;

  stage.holder = &stage.move_to(1);
  TidyQueue& peers = stage.holder->handle().image().context().tidy_queue;
  const Sector bad = first_sector(last.entry.block());
  stage.refuse([&](const auto& command) { return reads_from(bad, 1, command); },
               [&] {
                 peers.add(stage.image_id);
                 stage.cluster.run_for(300ms);
                 require(stage.packed_versions() == blocks.size() - 1, "progress", "no pack");
                 stage.faults.crash(stage.life(1));  // which leaves the pack's region to others
               });
  stage.wait_for_recovery(stage.life(1));
  queue.add(stage.image_id);
  stage.cluster.run_for(5s);
  stage.fill_the_volume(0);
  stage.holder = &stage.image;
  stage.read_all({"full", "day"});
  stage.finish({});
}

SCENARIO(packing_undoes_no_overwrite_and_holds_up_none) {
  PackStage stage(packing_hosts(seed));
  stage.take_and_hold_the_pack("day", 500ms);
  stage.must(stage.remove("day"));
  const Duration began = stage.cluster.world().elapsed();
  stage.must(stage.image.write(0, page_bytes));
  require(stage.cluster.world().elapsed() - began < 100ms, "P9", "a request waited for a pack");
  stage.take_and_pack("next");
  stage.read_all({"full", "next"});
  stage.finish({});
}

SCENARIO(a_bad_sector_keeps_only_its_own_version_out_of_a_pack) {
  PackStage stage(packing_hosts(seed));
  const Sector bad = first_sector(stage.versions_at(1).at(0).entry.block());
  stage.refuse([&](const auto& command) { return reads_from(bad, 1, command); },
               [&] { stage.take_and_pack("day"); });
  stage.read_all({"full", "day"});
  require(stage.packed_versions() == blocks.size() - 1, "progress", "others were left too");
  stage.finish({});
}

SCENARIO(a_pack_that_cannot_be_written_is_given_up) {
  PackStage stage(packing_hosts(seed));
  stage.refuse(writes_data, [&] { stage.take_and_pack("day"); });
  stage.read_all({"full", "day"});
  stage.take_and_pack("idle");
  stage.change(1);
  stage.take_and_pack("next");
  require(stage.packed_versions() == 2 * blocks.size(), "progress", "it was not tried again");
  stage.read_all({"full", "day", "next"});
  stage.finish({});
}

SCENARIO(packing_takes_nothing_from_a_new_clone) {
  PackStage stage(packing_hosts(seed));
  stage.take_and_hold_the_pack("day", 1s);
  const auto& cloned = stage.begin(stage.try_clone(0, "clone", "day"));
  stage.wait_until([&] { return cloned.has_value(); }, "the clone is made");
  CheckedFile& clone = stage.open(1, "clone");
  stage.must(clone.set_access(Access::exclusive));
  stage.must(clone.read(0, page_bytes), "P11");
  stage.cluster.run_for(5s);
  stage.fill_the_volume(0);
  stage.must(clone.read(0, page_bytes), "P11");
  stage.finish({});
}

SCENARIO(a_clone_of_packed_versions_outlives_its_template_and_is_flattened) {
  PackStage stage(packing_hosts(seed));
  stage.take_and_pack("day");
  CheckedFile& clone = stage.clone(1, "clone", "day");
  stage.close(stage.image);
  stage.holder = &clone;
  delete_snapshots_of(stage, 0, "image");
  stage.must(stage.client(0).unlink(in_root("image")));
  stage.cluster.run_for(10s);
  require_consistent(stage.cluster);
  stage.must(clone.write(100, 100));
  stage.read_all({});
  stage.must(stage.cluster.volume(1).snapshots().flatten(clone.id()));
  stage.cluster.run_for(10s);
  stage.read_all({});
  stage.finish();
}

// It has the twin's leaf from before that was opened, and the other from long after.
SCENARIO(a_reader_lease_with_leaves_of_two_ages_misses_no_packed_page) {
  PackStage stage(packing_hosts(seed));
  const Plane plane = stage.versions_at(0).at(0).plane;
  const Sector leaf = stage.map().header(plane).leaf_address({}).copies[0];
  stage.must(stage.image.set_access(Access::none));
  stage.take_and_hold_the_pack("day", 100ms);
  CheckedFile& reader = stage.open(1, "image");
  stage.must(reader.set_access(Access::shared));
  stage.hold_next(
      [&](Life& sender, const san::CommandView& command) {
        return &sender == &stage.life(1) && reads_from(leaf, 1, command);
      },
      500ms);
  stage.must(reader.read(0, page_bytes), "P1");
  stage.close(reader);
  stage.await_collection();
  stage.finish({});
}

SCENARIO(a_snapshot_can_be_read_on_any_host_while_it_is_packed_and_unpacked) {
  ClusterOptions options = packing_hosts(seed);
  options.array.service_delay = {100us, 3ms};
  PackStage stage(options);
  stage.take_and_pack("one");
  stage.change(1);
  stage.cluster.run_for(3s);
  CheckedFile& reader = stage.open(1, "image");
  if (seed % 2 == 0) stage.must(stage.image.set_access(Access::none));
  auto read_for_a_while = [&] {
    for (const Duration end = stage.cluster.world().elapsed() + 1500ms;
         stage.cluster.world().elapsed() < end;) {
      stage.must(reader.read(0, 8 * page_bytes), "P1");
      stage.must(stage.snapshots.read(stage.life(1), reader, "two", 0), "P11");
    }
  };
  stage.must(stage.take("two"));
  read_for_a_while();
  stage.begin(stage.remove("one"));
  read_for_a_while();
  stage.await_collection();
  stage.finish({});
}

SCENARIO(a_crash_anywhere_in_packing_or_unpacking_loses_nothing) {
  const bool unpacks = seed % 2 == 0;
  for (uint64_t step = seed % 3;; step += 3) {
    PackStage stage(packing_hosts(seed));
    if (unpacks) {
      stage.take_and_pack("one");
      stage.change(1);
    }
    stage.must(stage.take("two"));
    if (unpacks) stage.await_collection();
    Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
    stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
    if (unpacks) stage.begin(stage.remove("one"));
    const bool struck = interruption.wait(2s);
    require(struck || step > 15, "progress", "it had only {} steps", step);
    stage.tripwire.disarm();
    if (!struck) stage.close(stage.image);
    if (struck && (seed + step) % 2 == 0) stage.cluster.start(0);
    interruption.wait_for_recovery();
    stage.await_collection();
    stage.holder = &stage.move_to(1);
    stage.read_all({"full", "two"}, 1);
    require(stage.packed_versions() >= blocks.size(), "progress", "the packing did not go on");
    stage.finish({});
    if (!struck) break;
  }
}

}  // namespace
}  // namespace atsfs::sim
