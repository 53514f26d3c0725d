// The right to run a loop's code. The loop has it, but lays it down while it sleeps, and then a
// visitor may borrow it. See visit.h.
#pragma once

#include <atomic>

#include "base/brief_mutex.h"

namespace atsfs {

class Baton {
 public:
  // The loop's side.
  void lay_down() { is_laid_down_ = true; }
  // Waits for a visitor to leave. No other comes in meanwhile, so a heartbeat waits for one at
  // most.
  void take_back() {
    is_laid_down_ = false;
    const std::scoped_lock lock(mutex_);
  }

  // Calls `step` with the baton, and returns what that does. False if somebody else has it.
  bool lend_to(auto step) {
    if (!is_laid_down_) return false;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return lock && is_laid_down_ && step();
  }

 private:
  BriefMutex mutex_;
  std::atomic<bool> is_laid_down_ = false;
};

}  // namespace atsfs
