// Decides when a ring proxy waits awake. Under load, to wake it would cost a worker more than the
// requests do. See journal/ring-channels.md.
//
// Invariants:
// - It polls for at most `window` after its last work, and only for a guest that is deep and fast.
// - It rests once it has lost its core while polling, since a sleeper would have got that back.
#pragma once

#include <utility>

#include "base/units.h"

namespace atsfs::vhost {

class ProxyPolling {
 public:
  // With fewer running, there is no need to ask, or to read the clock.
  static constexpr uint32_t least_depth = 8;

  // After each look for work. `answers` counts all so far, and may wrap.
  bool goes_on(Instant now, bool has_worked, uint32_t answers) {
    const Duration since_last_look = now - std::exchange(last_look_, now);
    if (was_waiting_ && since_last_look > lost_core) rests_until_ = now + rest;
    if (answers - answers_at_sample_ >= answers_of_a_sample) {
      answers_at_sample_ = answers;
      is_fast_ = now - std::exchange(sample_began_, now) <= longest_fast_sample;
    }
    if (has_worked) last_work_ = now;
    const bool polls = is_fast_ && now < last_work_ + window && now >= rests_until_;
    was_waiting_ = polls && !has_worked;
    return polls;
  }
  void note_stop() { was_waiting_ = false; }  // in place of that, when too few are running

 private:
  static constexpr uint32_t answers_of_a_sample = 64;
  static constexpr Duration longest_fast_sample = 3200us;  // 20,000 a second
  static constexpr Duration window = 200us, lost_core = 2ms, rest = 50ms;

  uint32_t answers_at_sample_ = 0;
  bool is_fast_ = false, was_waiting_ = false;
  Instant last_look_, last_work_, sample_began_, rests_until_;
};

}  // namespace atsfs::vhost
