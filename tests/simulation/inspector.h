// Runs `check` over and over while hosts work and faults strike. Whatever it finds is either a
// broken promise or a false alarm, and both end the run.
#pragma once

#include "base/task_group.h"
#include "tests/simulation/cluster/simulated_cluster.h"

namespace atsfs::sim {

class Inspector {
 public:
  Inspector(SimulatedCluster& cluster, Duration longest_rest);
  ~Inspector();  // finishes the check that is running

 private:
  Task<> run(Duration longest_rest);

  SimulatedCluster& cluster_;
  Device& device_;
  TaskGroup task_;
  bool stopping_ = false;
};

}  // namespace atsfs::sim
