// The right to run a loop's code. The loop has it, but lays it down while it sleeps, and then a
// visitor may borrow it. See visit.h.
#pragma once

#include "base/brief_mutex.h"

namespace atsfs {

class Baton {
 public:
  // The loop's side.
  void lay_down() { set(true); }
  void take_back() { set(false); }  // waits for a visitor to leave

  // Calls `step` with the baton, and returns what that does. False if somebody else has it.
  bool lend_to(auto step) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return lock && is_laid_down_ && step();
  }

 private:
  void set(bool is_laid_down) {
    const std::scoped_lock lock(mutex_);
    is_laid_down_ = is_laid_down;
  }

  BriefMutex mutex_;
  bool is_laid_down_ = false;
};

}  // namespace atsfs
