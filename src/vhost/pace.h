// How many requests a queue takes at once, and how long it looks for more before it sleeps. The aim
// is that guest, daemon and array work at the same time, and not each in turn on one large batch.
// See journal/convoys.md. On a *crowded* thread other guests fill the gaps, and saving CPU time
// counts for more: journal/busy-host.md.
//
// Invariant: looking costs at most `earned_by_answer` for each answer, and so nothing when idle.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace atsfs::vhost {

class Pace {
 public:
  // The first request leaves alone. Batches save CPU time, so they grow while the ring stays full.
  uint32_t next_batch() {
    if (is_crowded()) return batch_in_a_crowd;
    const uint32_t earlier = batches_;
    batches_ += earlier < max_batch * batches_of_each_size;
    return earlier == 0 ? 1 : std::min(2 + earlier / batches_of_each_size, max_batch);
  }
  void note_empty_ring() { batches_ = 0; }

  void note_crowd() { crowded_for_ = answers_that_a_crowd_lasts; }
  uint32_t answers_for_an_interrupt() const { return is_crowded() ? batch_in_a_crowd : 1; }

  // A guest that has had several answers at once is likely to send more before we could wake.
  void note_answer() {
    credit_ = std::min(credit_ + (is_crowded() ? earned_in_a_crowd : earned_by_answer), max_credit);
    crowded_for_ -= is_crowded();
  }
  bool is_worth_looking() const { return credit_ >= least_credit; }
  bool may_look_again() const { return credit_ > 0s; }
  void note_look(Duration took) { credit_ -= std::min(took, credit_); }
  void note_sleep() { credit_ = 0s; }

 private:
  static constexpr uint32_t max_batch = 8, batches_of_each_size = 8;
  static constexpr Duration earned_by_answer = 5us, least_credit = 20us, max_credit = 200us;
  static constexpr uint32_t batch_in_a_crowd = 32, answers_that_a_crowd_lasts = 256;
  static constexpr Duration earned_in_a_crowd = 1us;

  bool is_crowded() const { return crowded_for_ > 0; }

  uint32_t crowded_for_ = 0;
  uint32_t batches_ = 0;  // since the ring was last empty
  Duration credit_{};
};

}  // namespace atsfs::vhost
