// Deleting what clones read from.
#include "tests/simulation/garbage.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/heir_stage.h"

namespace atsfs::sim {
namespace {

SCENARIO(a_deleted_template_keeps_only_what_its_clones_read) {
  HeirStage stage(small_cluster(seed, 2));
  CheckedFile &first = stage.clone(0, "first"), &second = stage.clone(1, "second");
  const uint64_t before = stage.used_blocks();
  stage.populate(stage.image, 0, 4);
  stage.must(stage.take("later"));
  stage.populate(stage.image, 0, 1);
  stage.delete_file(stage.image, "image");
  stage.await_used_blocks(before + 4);  // the maps of its two wide planes stay
  require(require_consistent(stage.cluster).kept_origins == 1, "P2", "check misses the template");
  stage.cluster.run_for(10 * stage.window());
  for (size_t host : {0, 1}) {
    const Bulletin& bulletin = stage.context(host).heartbeat.bulletin();
    require(!bulletin.tidying && bulletin.pending_frees == 0, "P7", "space is still promised");
  }
  stage.must(first.verify(), "P1");
  stage.delete_file(first, "first");
  stage.cluster.run_for(10 * stage.window());
  stage.must(second.verify(), "P1");
  stage.delete_file(second, "second");
  stage.await_used_blocks(0);
  stage.finish({});
}

SCENARIO(a_chain_of_deleted_clones_goes_with_its_last_link) {
  HeirStage stage(small_cluster(seed, 2));
  CheckedFile& middle = stage.clone(0, "middle");
  stage.must(middle.write(100, page_bytes));
  CheckedFile& last = stage.clone_of(middle, 1, "last");
  stage.delete_file(middle, "middle");
  stage.close(stage.image);
  stage.close(stage.create(0, "new"));
  delete_snapshots_of(stage, 0, "image");
  stage.must(stage.client(0).rename(in_root("new"), in_root("image"), RenameMode::replace));
  stage.cluster.run_for(10 * stage.window());
  stage.must(last.verify(), "P1");
  stage.delete_file(last, "last");
  stage.await_used_blocks(0);
  stage.finish({});
}

// The host that removes the clone dies before it can tell the template's holder.
SCENARIO(a_running_template_frees_its_deleted_snapshot_after_the_last_clone) {
  HeirStage stage(small_cluster(seed, 2));
  CheckedFile& clone = stage.clone(1, "clone");
  const FileId clones_id = clone.id();
  stage.must(stage.image.truncate(0));
  stage.must(stage.remove("base"));
  stage.cluster.run_for(10 * stage.window());
  stage.must(clone.verify(), "P1");
  stage.delete_file(clone, "clone", 1);
  stage.wait_until([&] { return !stage.lease_of(clones_id).in_use; }, "the clone's end");
  stage.faults.crash(stage.life(1));
  stage.await_used_blocks(4);  // its index, and the map of its zeros
  stage.finish({});
}

SCENARIO(a_full_volume_waits_for_the_space_of_a_last_clone) {
  HeirStage stage(small_cluster(seed, 2));
  stage.populate(stage.image, 0, 30);
  stage.must(stage.take("large"));
  CheckedFile& clone = stage.clone(1, "clone", "large");
  stage.must(stage.image.truncate(0));
  stage.must(stage.remove("large"));
  stage.cluster.run_for(10 * stage.window() + seed * 37ms);
  stage.referee.note_scarcity();
  stage.delete_file(clone, "clone", 1);
  stage.populate(stage.create(1, "next"), 0, 45);
  stage.finish({});
}

SCENARIO(an_unreadable_record_keeps_a_deleted_template) {
  for (const bool is_the_lease : {true, false}) {
    HeirStage stage(small_cluster(seed, 2));
    CheckedFile& clone = stage.clone(1, "clone");
    const PageAddress table = stage.root_of(stage.image_id).table_address();
    const Sector lease = stage.cluster.geometry().lease(clone.id().index);
    delete_snapshots_of(stage, 0, "image");
    stage.must(stage.client(0).unlink(in_root("image")));
    stage.refuse_reads_of(is_the_lease ? std::array{lease, lease} : table.copies);
    stage.close(stage.image);
    stage.cluster.run_for(10 * stage.window());
    stage.tripwire.disarm();
    stage.must(clone.verify(), "P1");
    stage.finish({});
  }
}

SCENARIO(many_clones_go_with_one_walk_through_the_file_table) {
  ClusterOptions options = small_cluster(seed, 2);
  options.format.max_files = 4096;
  fit_array(options, 64);
  HeirStage stage(options);
  constexpr int clones = 40;
  for (int index = 0; index < clones; ++index)
    stage.must(stage.try_clone(1, fmt::to_string(index)));
  stage.must(stage.remove("base"));
  uint64_t sectors = 0;
  const Geometry& geometry = stage.cluster.geometry();
  auto count = [&](Life& sender, const san::CommandView& command) {
    if (&sender == &stage.life(0) && reads_any(command, {geometry.file_table, 2 * geometry.files}))
      sectors += command.ranges[0].count;
    return false;
  };
  stage.tripwire.arm(count, 0, [](Life&, const san::CommandView&) { return san::Treatment{}; });
  for (int index = 0; index < clones; ++index) {
    stage.must(stage.client(1).unlink(in_root(fmt::to_string(index))));
    stage.cluster.run_for(stage.window());
  }
  stage.tripwire.disarm();
  require(find_garbage(stage.cluster).is_gone(), "P5", "the snapshot has outlived its clones");
  // Each clone that goes costs one read of 256 files.
  require(sectors <= 2 * geometry.files + clones * 600, "speed", "{} sectors were read", sectors);
  stage.finish({});
}

}  // namespace
}  // namespace atsfs::sim
