// Space that is reserved beyond the end of a file.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {
namespace {

// The next daemon gives the file back unscrubbed, since nobody has it open any more.
SCENARIO(a_reservation_under_a_snapshot_outlasts_a_restart) {
  SnapshotStage stage(small_cluster(seed, 2));
  const FileId file = stage.image.id();
  stage.must(stage.take("first"));
  stage.must(stage.image.reserve(4 * block_bytes, 4 * block_bytes, true));
  stage.faults.crash(stage.life(0));
  stage.cluster.machine(0).mount.inherited_files = {{file, {}}};
  stage.cluster.start(0);
  stage.cluster.machine(0).mount.inherited_files.clear();
  stage.cluster.run_for(1min);
  HostSession& peer = stage.cluster.volume(1).snapshots().context().session;
  const uint32_t blocks = stage.must(read_root(peer, file, false)).page.live_blocks;
  require(blocks == 6, "P1", "it has {} blocks, of 2 written and 4 reserved", blocks);
  stage.finish({});
}

}  // namespace
}  // namespace atsfs::sim
