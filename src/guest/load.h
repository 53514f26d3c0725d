// How much guests ask of a host's threads. A thread can run out of two things: CPU time, and room
// in its session, which on a slow array is full long before the thread is busy.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/units.h"

namespace atsfs {

// Averages over a time.
struct ThreadLoad {
  double cpu = 0;          // parts of one thread
  double depth = 0;        // requests under way, by depth_of()
  double large_depth = 0;  // of those, the ones that count for several

  ThreadLoad& operator+=(const ThreadLoad& other) {
    return *this = {cpu + other.cpu, depth + other.depth, large_depth + other.large_depth};
  }
};

// For how many requests one of this size counts.
inline uint64_t depth_of(uint64_t bytes) { return 1 + bytes / (64 * KiB); }

// Any thread adds to it, and the core takes from it. It has a cache line to itself.
class alignas(64) LoadMeter {
 public:
  // Each returns its sum since the last take().
  Duration add_cpu_time(uint64_t bytes) {
    constexpr Duration for_a_request = 5us, for_a_mebibyte = 250us;
    return add(cpu_, for_a_request + for_a_mebibyte * int64_t(bytes) / int64_t(MiB));
  }
  Duration add_time_under_way(uint64_t bytes, Duration took) {
    if (took > 1s) return 0s;  // it waited for space, a peer or a stall, and not for a thread
    const Duration time = std::min<Duration>(took, 20ms) * int64_t(depth_of(bytes));
    if (depth_of(bytes) > 1) add(large_under_way_, time);
    return add(under_way_, time);
  }

  ThreadLoad take(Duration elapsed) {
    auto average = [&](Sum& sum) {
      return double(sum.exchange(0, std::memory_order_relaxed)) / double(elapsed.count());
    };
    return {average(cpu_), average(under_way_), average(large_under_way_)};
  }

 private:
  using Sum = std::atomic<Duration::rep>;

  static Duration add(Sum& sum, Duration time) {
    return Duration(sum.fetch_add(time.count(), std::memory_order_relaxed)) + time;
  }

  Sum cpu_ = 0, under_way_ = 0, large_under_way_ = 0;
};

}  // namespace atsfs
