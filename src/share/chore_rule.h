// The window of a host's chores. It waits for nothing.
//
// As with guests, each host proposes one, and all take the mean. Chores aim for a shorter queue, so
// they give way first. But all hosts together always have `least_window`.
#pragma once

#include "base/runtime.h"
#include "share/fleet.h"
#include "share/gauge.h"

namespace atsfs {

class ChoreRule {
 public:
  static constexpr double least_window = 7;
  static constexpr double unbounded = 1 << 16;

  // After a time with no chores. A fleet works by the clock, so until it has heard otherwise, this
  // host assumes that all have begun.
  void begin(const FleetDemand& fleet, bool has_guests);
  void note_heard() { has_heard_ = true; }
  void end() { *this = {}; }

  struct Look {
    double use;       // cost in flight, on average
    bool has_waited;  // for the window
    bool has_probed;
    bool has_guests;  // on any host
  };
  void look(Look look, const FleetDemand& fleet, const Gauge& gauge);

  double window(const FleetDemand& fleet) const;
  bool is_at_its_least(const FleetDemand& fleet) const { return window(fleet) <= least(fleet); }
  // Whether the window matters, so that peers should count this host, and it should probe.
  bool is_pressing() const { return looks_since_pressing_ < looks_of_memory; }
  void describe(Demand& demand) const;

 private:
  static constexpr uint32_t looks_of_memory = 5;

  double least(const FleetDemand& fleet) const;
  bool is_alone(const FleetDemand& fleet) const { return !has_guests_ && fleet.chore_hosts == 0; }

  double proposal_ = 0, recent_window_ = 0, recent_use_ = 0;
  uint32_t looks_since_pressing_ = looks_of_memory;
  bool has_guests_ = true, has_heard_ = false;
};

}  // namespace atsfs
