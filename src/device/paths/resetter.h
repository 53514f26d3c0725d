// Resets the LUN, which is the one way to end commands that no preemption is sure to have ended.
//
// Invariant: reset() succeeds only after a reset that began after it was called.
#pragma once

#include "base/semaphore.h"
#include "device/paths/links.h"

namespace atsfs {

// Fails with Code::not_ready if the answer is no.
Task<Status> check_wanted(const IsWanted& is_wanted);

class Resetter {
 public:
  Resetter(Runtime& runtime, Links& links, KnownLun& lun)
      : runtime_(runtime), links_(links), lun_(lun), resetting_(runtime) {}

  Task<Status> reset(IsWanted is_wanted = {}, std::function<bool()> is_moot = {});
  bool has_begun() const;  // the array has announced a reset since ours, which has no reply yet
  // Unless PREEMPT AND ABORT alone was shown to end the victim's commands.
  bool is_needed_after_preemption() const;

 private:
  void give_up_on_a_forgotten_reset();
  Task<Result<bool>> send_reset();  // whether it was answered
  Task<> let_commands_end(Link& link);

  Runtime& runtime_;
  Links& links_;
  KnownLun& lun_;
  uint64_t resets_begun_ = 0, last_good_reset_ = 0, sent_at_tick_ = 0;
  Duration lone_callers_patience_ = 2min;  // longer than any stall that hosts wait out
  Semaphore resetting_;
};

}  // namespace atsfs
