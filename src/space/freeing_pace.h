// Keeps freeing from taking the array away from guests. Nothing here bears on safety.
//
// All hosts together have a few steps of freeing under way, each a short series of commands. So a
// guest's request never queues behind more than those, and the rate follows the array's latency.
// A host whose share is less than one step rests between its steps. journal/freeing-pace.md has
// the argument.
#pragma once

#include <memory>

#include "cluster/heartbeat.h"

namespace atsfs {

class FreeingPace {
  struct End {
    Instant began;
    void operator()(FreeingPace* pace) const { pace->end_step(began); }
  };

 public:
  using Step = std::unique_ptr<FreeingPace, End>;

  FreeingPace(HostSession& session, const Registry& registry, Heartbeat& heartbeat);

  // First come, first served. The caller must not hold another step while it waits.
  Task<Result<Step>> begin_step();
  // Null if that would wait.
  Step try_step();
  bool is_famine() const;  // some host can find no space

 private:
  double share() const;
  bool has_room() const;
  bool is_idle() const;
  void begin_at_random();
  Step admit();
  void end_step(Instant began);

  HostSession& session_;
  const Registry& registry_;
  Heartbeat& heartbeat_;
  Semaphore first_in_line_;
  Signal step_ended_;
  uint32_t running_ = 0;
  Instant busy_since_, rest_until_;
  std::optional<Instant> moved_at_;  // when a step last began or ended
};

}  // namespace atsfs
