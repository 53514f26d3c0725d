// What deleted snapshots still hold, as the medium shows it. It asks no host, and shares no
// judgement with the collector.
#pragma once

#include "tests/simulation/cluster/simulated_cluster.h"

namespace atsfs::sim {

struct Garbage {
  uint64_t blocks = 0;
  uint64_t collections_due = 0;  // but for those that only wait for a free block
  uint64_t branches = 0;
  uint64_t flattenings = 0;  // that are under way, and wait for no clone

  bool is_gone() const { return blocks == 0 && collections_due == 0; }
};

Garbage find_garbage(SimulatedCluster& cluster);

}  // namespace atsfs::sim
