// For what busy threads each hold for a moment in every request. A waiter tries for a while before
// it sleeps, since waking takes far longer than the holder does. See journal/crowded-threads.md.
//
// Unless it is contended it calls no library, whose pages would be cold: see footprint.h.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

namespace atsfs {

class BriefMutex {
 public:
  void lock() {
    if (!try_lock()) wait_and_lock();
  }
  bool try_lock() {
    State expected = State::unlocked;
    return state_.compare_exchange_strong(expected, State::locked, std::memory_order_acquire,
                                          std::memory_order_relaxed);
  }
  void unlock() {
    if (state_.exchange(State::unlocked, std::memory_order_release) == State::contended)
      wake_one(&state_);
  }

 private:
  enum class State : uint32_t { unlocked, locked, contended };  // the last may have sleepers

  void wait_and_lock();
  static void wake_one(const void* futex);  // which another thread may have destroyed

  std::atomic<State> state_ = State::unlocked;
};

}  // namespace atsfs
