// Reads and changes of clones.
#include "map/origin.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/clone_stage.h"

namespace atsfs::sim {
namespace {

SCENARIO(a_clone_and_its_template_go_their_own_ways) {
  CloneStage stage(with_workers(seed));
  CheckedFile &here = stage.clone(0, "here"), &there = stage.clone(1, "there");
  for (CheckedFile* file : {&here, &there, &stage.image}) {
    stage.must(file->verify());
    stage.must(file->write(0, page_bytes));
    stage.must(file->write(block_bytes + 100, 700));
    stage.must(file->write(3 * block_bytes - 100, 2 * page_bytes));
  }
  stage.must(there.zero(0, block_bytes + 300, ZeroMode::punch, true));
  stage.must(there.sync());
  for (CheckedFile* file : {&here, &there, &stage.image, &stage.open(0, "there")}) {
    stage.must(file->verify());
    for (uint64_t block = 0; block < 4; ++block) {
      stage.must(file->seek_data(block * block_bytes));
      stage.must(file->seek_hole(block * block_bytes));
    }
  }
  stage.finish({});
}

SCENARIO(a_worker_reads_an_origin_with_one_command_at_any_depth) {
  CloneStage stage(with_workers(seed));
  const Sector data =
      first_sector(stage.image.handle().image().content()->root().entries[0].block());
  CheckedFile* file = &stage.clone(1, "1");
  for (int depth = 2; depth <= max_clone_depth; ++depth)
    file = &stage.clone_of(*file, 1, std::to_string(depth));
  stage.must(file->set_access(Access::exclusive));
  stage.must(file->read(0, page_bytes));

  size_t commands = 0;
  const auto tripwires = stage.cluster.intercept;
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
    commands += command.operation == san::Operation::read &&
                command.ranges.front().first - data.value < block_sectors;
    return san::Treatment{};
  };
  Bytes bytes(2 * page_bytes);
  const iovec into = as_iovec(bytes);
  const std::shared_ptr<Shortcut> shortcut = file->handle().shortcut();
  constexpr ThreadId worker{1};
  auto read = [&] { return shortcut->read(worker, 0, {&into, 1}); };
  const Served served =
      stage.cluster.run(run_on(stage.life(1).thread(worker), stage.life(1).runtime(), read));
  require(served.is_done() && commands == 1, "progress", "it took {} commands", commands);
  stage.cluster.intercept = tripwires;

  stage.must(stage.snapshots.take(stage.life(1), *file, "s"));
  const Status deeper =
      stage.cluster.run(stage.snapshots.clone(stage.client(1), file->id(), "s", in_root("9")));
  require(failed_with(deeper, Code::too_large), "P11", "a ninth level was not refused");
  stage.finish({});
}

SCENARIO(a_write_to_a_clone_waits_for_no_leaf_of_its_origin) {
  ClusterOptions options = with_workers(seed);
  fit_array(options, 64);
  CloneStage stage(options);
  constexpr LogicalBlock near{2000}, far{19'000};
  stage.must(stage.image.truncate(20'000 * block_bytes));
  for (const LogicalBlock logical : {near, far})
    stage.must(stage.image.write(offset_of(logical), 3 * page_bytes));
  CheckedFile& clone = stage.clone_of(stage.image, 1, "clone");
  stage.must(clone.set_access(Access::exclusive));
  stage.must(clone.write(0, page_bytes));
  stage.cluster.run_for(2s);

  JournalledMap& map = *clone.handle().image().content()->map();
  const PageAddress leaf = map.origin()->map().header({1}).leaf_address(wide_leaf_of(near));
  const auto tripwires = stage.cluster.intercept;
  stage.cluster.intercept = [&](Life& sender, const san::CommandView& command) {
    const bool is_it =
        command.operation == san::Operation::read &&
        leaf.copies[0].value - command.ranges.front().first < run_leaves * page_sectors;
    return is_it ? stage.faults.hold(sender, command.id, san::Effect::hold_in_fabric, 500ms)
                 : san::Treatment{};
  };
  for (const LogicalBlock logical : {near, near + 1})  // over data, and over a hole
    stage.must(clone.write(offset_of(logical) + page_bytes, page_bytes));
  require(!map.origin()->is_loaded(near), "progress", "a write waited for the origin's leaf");
  stage.cluster.run_for(2s);
  stage.cluster.intercept = tripwires;
  require(map.origin()->is_loaded(near), "progress", "later writes cannot tell a hole");
  require(!map.origin()->is_loaded(far), "progress", "the origin's whole map was read");
  for (const LogicalBlock logical : {near, near + 1})
    stage.must(clone.read(offset_of(logical), 4 * page_bytes));
  stage.finish({});
}

SCENARIO(a_clone_that_shrinks_and_grows_shows_zeros) {
  for (const uint64_t size : {uint64_t(0), uint64_t(700), block_bytes, block_bytes + page_bytes}) {
    CloneStage stage(with_workers(seed));
    CheckedFile& clone = stage.clone(1, "clone");
    stage.must(clone.truncate(size));
    CheckedFile& child = stage.clone_of(clone, 0, "child");
    for (CheckedFile* file : {&clone, &child}) {
      stage.must(file->truncate(5 * block_bytes));
      stage.must(file->verify());
    }
    stage.finish({});
  }
}

// The append is placed before the cut, so its data is in the snapshot's block, beyond its size.
SCENARIO(a_clone_has_nothing_of_an_append_that_met_its_snapshot) {
  for (const uint64_t size : {4 * block_bytes + 700, 4 * block_bytes + page_bytes}) {
    CloneStage stage(with_workers(seed));
    stage.must(stage.image.write(size - 100, 100));
    stage.hold_next_data_write(300ms);
    const auto& appended = stage.begin(stage.image.write(size, 3 * page_bytes));
    stage.cluster.run_for(20ms);
    stage.must(stage.take("s"));
    stage.wait_until([&] { return appended.has_value(); }, "the append has ended");
    CheckedFile& clone = stage.clone(1, "clone", "s");
    require(clone.handle().size() == size, "progress", "the append came too soon");
    stage.must(clone.set_access(Access::exclusive));
    stage.must(clone.truncate(6 * block_bytes));
    CheckedFile& child = stage.clone_of(clone, 1, "child");
    stage.must(child.set_access(Access::exclusive));
    for (CheckedFile* file : {&clone, &child}) {
      for (int turn = 0; turn < 8; ++turn) stage.must(file->read(4 * block_bytes, 4 * page_bytes));
      stage.must(file->write(size + 1000, 10));
      stage.must(file->read(4 * block_bytes, 4 * page_bytes));
    }
    stage.finish({});
  }
}

// Each level has leaves of its own at each place, and the cache holds those of hardly one.
SCENARIO(clones_of_clones_work_with_the_smallest_map_cache) {
  ClusterOptions options = with_workers(seed);
  options.mount.map_cache_bytes = page_bytes;
  fit_array(options, 64);
  CloneStage stage(options);
  CheckedFile* file = &stage.image;
  stage.must(file->truncate(20'000 * block_bytes));
  for (uint64_t depth = 0; depth <= max_clone_depth; ++depth) {
    if (depth > 0) file = &stage.clone_of(*file, 0, std::to_string(depth));
    std::vector<const std::optional<Status>*> writes;
    for (const uint64_t block : {300, 1300, 9300, 17'300})
      writes.push_back(&stage.begin(file->write(block * block_bytes + depth * 3000, 2000)));
    for (const auto* write : writes)
      stage.wait_until([&] { return *write && **write; }, "a write has succeeded");
    stage.must(file->verify());
  }
  stage.finish({});
}

SCENARIO(reserving_a_clone_takes_space_only_for_its_holes) {
  CloneStage stage(small_cluster(seed, 2));
  CheckedFile& clone = stage.clone(1, "clone");
  stage.must(clone.reserve(0, 4 * block_bytes, false));
  const uint32_t blocks = clone.handle().image().content()->root().live_blocks;
  require(blocks == 2, "P7", "it took {} blocks", blocks);
  stage.must(clone.verify());
  stage.finish({});
}

}  // namespace
}  // namespace atsfs::sim
