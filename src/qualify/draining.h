// Whether a barrier (a preemption, a reset, a login) ends the writes that are in flight.
//
// That no write landed late proves nothing on a disk so fast that none was in flight. So the race
// is run again and again, and the rounds in which the array was seen to end a write are counted.
// Only TASK ABORTED shows that. A write with no answer may merely be slow, and the login that
// follows would hide its landing.
#pragma once

#include "qualify/trial.h"

namespace atsfs::qualify {

class DrainTrial {
 public:
  // It wants up to `most_rounds`, and fewer once enough of them have caught a write.
  DrainTrial(Trial& trial, uint32_t most_rounds);

  bool wants_another_round() const;
  // Runs `barrier` while the subject keeps the array busy with writes.
  Task<Status> race(Initiator& subject, Task<Status> barrier);

  uint32_t rounds() const { return rounds_; }
  uint32_t catches() const { return catches_; }
  uint32_t silences() const { return silences_; }  // rounds that left a write unanswered
  bool saw_late_write() const { return saw_late_write_; }
  bool has_shown_draining() const;

 private:
  struct Load;

  Task<> keep_writing(Initiator& subject, Sector first, Load& load);
  Task<Result<Bytes>> sample();

  Trial& trial_;
  const uint32_t most_rounds_;
  const Instant deadline_;
  uint32_t rounds_ = 0, catches_ = 0, silences_ = 0;
  bool saw_late_write_ = false;
};

}  // namespace atsfs::qualify
