// Bounds the commands and bytes that one lane has in flight, first come, first served. Lanes share
// nothing, so none waits here behind another, and little is ever queued ahead of a heartbeat.
#pragma once

#include "base/semaphore.h"
#include "base/task.h"

namespace atsfs {

class LaneBudget {
 public:
  LaneBudget(Runtime& runtime, uint64_t max_commands, uint64_t max_bytes)
      : max_commands_(max_commands), max_bytes_(max_bytes), turn_(runtime), freed_(runtime) {}

  bool try_take(uint64_t bytes) {
    if (waiting_ > 0 || !fits(bytes)) return false;
    ++commands_, bytes_ += bytes;
    return true;
  }

  Task<> take(uint64_t bytes) {
    ++waiting_;
    auto turn = co_await turn_.acquire();
    while (!fits(bytes)) co_await freed_.wait();
    --waiting_;
    ++commands_, bytes_ += bytes;
  }

  void give_back(uint64_t bytes) {
    --commands_, bytes_ -= bytes;
    freed_.notify_one();
  }

 private:
  bool fits(uint64_t bytes) const {
    return commands_ == 0 || (commands_ < max_commands_ && bytes_ + bytes <= max_bytes_);
  }

  const uint64_t max_commands_, max_bytes_;
  uint64_t commands_ = 0, bytes_ = 0, waiting_ = 0;
  Semaphore turn_;
  Signal freed_;
};

}  // namespace atsfs
