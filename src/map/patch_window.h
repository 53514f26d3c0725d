// How many compare-and-writes of guests' data a host has in flight. An array may run those one at a
// time, and heartbeats and claims queue among them. So beyond a few, it sends only as many as the
// array has lately answered in 10 ms. journal/small-writes.md says why.
//
// Nobody waits for that extra room, and an image takes at most half of the rest. So an image whose
// commands are stuck holds up no other.
#pragma once

#include "base/result.h"
#include "base/semaphore.h"
#include "base/task.h"

namespace atsfs {

class PatchWindow {
 public:
  static constexpr uint32_t narrowest = 8, widest = 64;

  explicit PatchWindow(Runtime& runtime) : runtime_(runtime), basic_(runtime, narrowest) {}

  // One image's commands.
  class Share {
   public:
    explicit Share(PatchWindow& window) : window_(window), ended_(window.runtime_) {}
    Task<Result<bool>> send(Task<Result<bool>> command);

   private:
    bool has_basic_room() const { return basic_ < narrowest / 2; }

    PatchWindow& window_;
    uint32_t basic_ = 0;
    Semaphore line_{window_.runtime_};
    Signal ended_;
  };

 private:
  bool has_extra_room();
  Task<Result<bool>> measure(Task<Result<bool>> command);

  Runtime& runtime_;
  Semaphore basic_;
  uint32_t width_ = narrowest, in_flight_ = 0, extra_in_flight_ = 0;
  Instant measured_at_{};
};

}  // namespace atsfs
