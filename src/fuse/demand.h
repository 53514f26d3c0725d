// How busy the guests on the mount are: how many of their requests are under way, on average. A
// large request counts for several. Any thread adds to it, and the core takes it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/signal.h"
#include "base/threads.h"

namespace atsfs::fuse {

class Demand {
 public:
  static constexpr Duration interval = 10ms;
  // More than one guest at the usual depth, and less than one session takes (map/fair_share.cc).
  static constexpr uint64_t for_one_thread = 40;

  struct Level {
    double all = 0, large = 0;
  };

  static uint64_t weight_of(uint64_t bytes) { return 1 + bytes / (64 * KiB); }

  explicit Demand(Runtime& core) : core_(core), taken_at_(core.now()), stirred_(core) {}

  void note_answer(ThreadId thread, uint64_t bytes, Duration took) {
    if (took > 1s) return;  // it waited for space, a peer or a stall, and not for a thread
    const uint64_t work = weight_of(bytes) * std::min(took, 2 * interval).count();
    Sum& own = sums_.at(thread.value);
    const uint64_t sum = own.work.fetch_add(work, std::memory_order_relaxed);
    if (weight_of(bytes) > 1) own.large_work.fetch_add(work, std::memory_order_relaxed);
    if (thread == the_core && sum > for_one_thread * interval.count()) stirred_.notify_all();
  }

  // Whenever the core has done an interval's work. So nobody need look at a quiet mount.
  Signal& stirred() { return stirred_; }
  // Since the last call.
  Level take() {
    const Instant now = core_.now();
    const auto time = double(std::max(now - std::exchange(taken_at_, now), interval).count());
    Level level;
    for (Sum& sum : sums_) {
      level.all += double(sum.work.exchange(0, std::memory_order_relaxed)) / time;
      level.large += double(sum.large_work.exchange(0, std::memory_order_relaxed)) / time;
    }
    return level;
  }

 private:
  struct alignas(64) Sum {
    std::atomic<uint64_t> work = 0, large_work = 0;  // weight times nanoseconds
  };

  std::array<Sum, max_threads> sums_;
  Runtime& core_;
  Instant taken_at_;
  Signal stirred_;
};

}  // namespace atsfs::fuse
