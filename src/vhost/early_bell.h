// Decides whether to wake another thread before its work is ready, so that the two overlap. That is
// in vain if it has gone back to sleep by then, as where threads wake fast or replies come far
// apart. See journal/cold-wake.md.
//
// Invariant: however the guest and the array behave, rings in vain are at most half as many as
// useful ones, and one more for every `chances_for_each_trial`.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace atsfs::vhost {

class EarlyBell {
 public:
  static constexpr uint32_t chances_for_each_trial = 64;

  // At each chance to ring early. If so, note_rung() follows.
  bool is_worth_ringing() {
    note_work(true);  // the last ring may have been followed by none
    return credit_ >= cost_in_vain || ++chances_ % chances_for_each_trial == 0;
  }
  void note_rung(bool was_asleep) { has_rung_ = was_asleep; }
  // When work has been published.
  void note_work(bool was_asleep) {
    if (!std::exchange(has_rung_, false)) return;
    credit_ =
        was_asleep ? credit_ - std::min(credit_, cost_in_vain) : std::min(credit_ + 1, most_credit);
  }

 private:
  static constexpr uint32_t cost_in_vain = 2, most_credit = 32;

  uint32_t credit_ = 0, chances_ = 0;
  bool has_rung_ = false;
};

}  // namespace atsfs::vhost
