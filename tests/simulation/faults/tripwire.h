// Aims a fault at one chosen command. Requests take a millisecond and faults come seconds apart, so
// faults at random times would almost never fall inside one.
#pragma once

#include <functional>

#include "tests/simulation/cluster/simulated_cluster.h"

namespace atsfs::sim {

// A command that can change the array, unless it is a heartbeat with nothing new to say.
bool is_step(const san::CommandView& command, const Geometry& geometry);
// A plain write of records or pages. Only these must survive garbage.
bool writes_metadata(const san::CommandView& command);
// The first step of a takeover, or a later one that writes the victim's slot.
bool fences_a_peer(const san::CommandView& command, const Geometry& geometry);

class Tripwire {
 public:
  using Filter = std::function<bool(Life&, const san::CommandView&)>;
  using Action = std::function<san::Treatment(Life&, const san::CommandView&)>;

  // It replaces any other, but a command that does not trip it goes on to `next`.
  explicit Tripwire(SimulatedCluster& cluster, Tripwire* next = nullptr);
  ~Tripwire() { cluster_.intercept = nullptr; }

  // Lets `skip` commands that pass the filter go by, and hands the next to `action`, which may arm
  // again but must not call the array.
  void arm(Filter filter, uint64_t skip, Action action);
  void arm_for_step(Life& life, uint64_t skip, Action action);
  // For the next host to begin a takeover: any of its commands from step 1 on, reads too, that its
  // heartbeat does not wait for.
  void arm_for_takeover(uint64_t skip, Action action);
  void disarm() { action_ = nullptr; }
  bool is_armed() const { return action_ != nullptr; }

 private:
  san::Treatment meet(Life& life, const san::CommandView& command);

  SimulatedCluster& cluster_;
  Tripwire* const next_;
  Filter filter_;
  uint64_t skip_ = 0;
  Action action_;
};

}  // namespace atsfs::sim
