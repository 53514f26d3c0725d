// All that a Scheduler needs of the volume, so that a simulation can play that.
#pragma once

#include <optional>

#include "base/result.h"
#include "base/signal.h"
#include "base/task.h"
#include "share/fleet.h"

namespace atsfs {

class Commons {
 public:
  virtual ~Commons() = default;

  virtual Runtime& runtime() = 0;
  virtual Duration beat_interval() const = 0;
  // Fails once this host is fenced.
  virtual Task<Status> wait(Signal& signal, std::optional<Duration> limit) = 0;

  // Of the peers that have lately beaten, so a dead or stalled host's demand lapses.
  virtual FleetDemand fleet() const = 0;
  virtual void publish(const Demand& demand) = 0;  // with the next heartbeat
  virtual void beat_soon() = 0;
  virtual Task<> read_slots() = 0;
  virtual Task<Status> probe() = 0;  // a small read, which waits as a guest's would
};

}  // namespace atsfs
