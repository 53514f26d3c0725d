// P3 lets a sync succeed after its host's takeover only for a write to that file from before, which
// succeeds: one for each write, 32 at most, and within 50 ms of the last by that host's clock.
#pragma once

#include "base/runtime.h"

namespace atsfs::sim {

// A write's answer may reach its caller after the sync's. So a sync may lean on a write that is
// still under way, and the verdict is asked for again when that ends.
class SyncExcuses {
 public:
  void begin_write() { ++writing_; }

  void end_write(bool has_succeeded, Instant now) {
    --writing_;
    if (!has_succeeded) return;
    ++written_;
    last_write_ = now;
    awaits_a_write_ = false;
  }

  void add_sync(Instant began) {
    ++syncs_;
    awaits_a_write_ |= began > last_write_ + 50ms;
  }

  bool suffice() const {
    return syncs_ <= 32 && syncs_ <= written_ + writing_ && (!awaits_a_write_ || writing_ > 0);
  }

 private:
  int writing_ = 0, written_ = 0, syncs_ = 0;
  Instant last_write_ = Instant::min();
  bool awaits_a_write_ = false;
};

}  // namespace atsfs::sim
