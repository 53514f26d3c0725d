// Keeps a host's chores within their window: freeing, merging, flattening, backups and copies.
//
// A chore works in steps, each a short series of commands. It waits between its steps and never
// within one, so it keeps no guest's page locked meanwhile. If the window is smaller than a step,
// a rest follows that.
#pragma once

#include <functional>

#include "base/semaphore.h"
#include "share/commons.h"

namespace atsfs {

class ChorePace {
  struct End {
    Instant began;
    double cost = 0;
    void operator()(ChorePace* pace) const { pace->end_step(*this); }
  };

 public:
  using Step = std::unique_ptr<ChorePace, End>;

  // `on_first_step` is called before a step that follows end_if_idle(), and must set the window.
  ChorePace(Commons& commons, std::function<void()> on_first_step);

  // First come, first served. The caller must not hold another step while it waits. `bytes` are
  // what the step has in flight at once.
  Task<Result<Step>> begin_step(uint64_t bytes = 0);
  // Null if that would wait.
  Step try_step(uint64_t bytes = 0);
  // Guests wait behind a whole command. So a chore that can choose reads no more than this at once.
  uint64_t piece_bytes() const;
  bool is_famine() const { return commons_.fleet().is_hungry; }

  // The rest is for the Scheduler.
  void set_window(double window);
  struct Use {
    double cost_seconds = 0;
    bool has_waited = false;
  };
  Use take_use();
  bool is_active() const { return is_active_; }
  bool end_if_idle();

 private:
  void activate();
  bool has_room();
  Step admit(uint64_t bytes);
  void end_step(End step);
  void count_use();
  double random_part();

  Commons& commons_;
  Runtime& runtime_;
  const std::function<void()> on_first_step_;
  Semaphore first_in_line_;
  Signal changed_;
  double window_ = 0, running_cost_ = 0;
  uint32_t running_ = 0;
  Use use_;
  bool is_active_ = false;
  Instant rest_until_, counted_until_;
  Instant moved_at_;  // when a step last began or ended
};

}  // namespace atsfs
