// A host fills its journal with empty pages, in the background.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using san::Operation;

ClusterOptions with_fillers(uint64_t seed) {
  ClusterOptions options = small_cluster(seed, 2);
  options.format.journal_bytes = 300 * journal_bytes_per_page;
  options.mount.fills_its_journal = true;
  options.mount.reserve_bytes = options.format.region_bytes;
  fit_array(options, 16);
  return options;
}

san::SectorRange ring_of(Stage& stage, size_t host, int copy) {
  const Geometry& geometry = stage.cluster.geometry();
  const SlotIndex slot = stage.life(host).volume().incarnation().slot;
  return {geometry.journal(slot, {}, copy).value, geometry.journal_capacity * page_sectors};
}

SCENARIO(a_thin_array_gets_space_behind_the_whole_journal) {
  Stage stage(with_fillers(seed));
  stage.populate(stage.create(0, "image"), 0, 5);
  stage.cluster.run_for(30s);
  for (const int copy : {0, 1}) {
    const san::SectorRange ring = ring_of(stage, 0, copy);
    uint64_t sectors = 0;
    for (const san::SectorRange range : stage.cluster.array().written_ranges(ring))
      sectors += range.count;
    require(sectors == ring.count, "progress", "{} of {} sectors are written", sectors, ring.count);
  }
  stage.finish();
}

SCENARIO(one_copy_of_a_new_journal_is_enough_for_a_takeover) {
  Stage stage(with_fillers(seed));
  stage.cluster.run_for(100ms);
  stage.populate(stage.create(0, "image"), 0, 3);
  stage.faults.fail_commands({san::Effect::medium_error,
                              {.operations = {Operation::read}, .sectors = ring_of(stage, 0, 0)},
                              1h});
  stage.faults.crash(stage.life(0));
  stage.wait_for_recovery(stage.life(0));
  stage.must(stage.open(1, "image").verify());
  stage.finish();
}

// The empty pages for the second copy are held up, and the first copy is lost.
SCENARIO(a_late_empty_page_covers_no_record) {
  ClusterOptions options = with_fillers(seed);
  options.mount_all = false;
  Stage stage(options);
  const Geometry& geometry = stage.cluster.geometry();
  const san::SectorRange last_of_a_step{geometry.journal({}, {63}, 1).value, 1};
  stage.mount(0);
  stage.faults.hinder(stage.life(0), {san::Effect::hold_in_fabric,
                                      {.operations = {Operation::write}, .sectors = last_of_a_step},
                                      300ms});
  const Duration landed = stage.cluster.world().elapsed() + 310ms;
  stage.cluster.run_for(20ms);
  stage.populate(stage.create(0, "image"), 0, 1);
  stage.wait_until([&] { return stage.cluster.world().elapsed() > landed; }, "its write lands");
  stage.cluster.array().poke(geometry.journal({}, {}), Bytes(8 * page_bytes));
  stage.faults.crash(stage.life(0));
  stage.mount(1);
  stage.wait_for_recovery(stage.life(0));
  stage.must(stage.open(1, "image").verify());
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
