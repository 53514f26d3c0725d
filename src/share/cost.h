// The scheduler's arithmetic. A rate is cost each second, and a window is cost in flight.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace atsfs {

// One for a request, and one more for each 32 KiB. Another array's true ratio would change how
// small and large requests divide it, but not how long its queue is.
inline constexpr uint64_t bytes_of_a_cost = 32 * KiB;
inline double cost_of(uint64_t bytes, uint64_t requests = 1) {
  return double(requests) + double(bytes) / double(bytes_of_a_cost);
}

inline Duration from_seconds(double seconds) { return Duration(int64_t(seconds * 1e9)); }

// Each host reconsiders its shares this often.
inline constexpr Duration look_interval = 200ms;

// And this often it sees whether a flood has begun, which cannot wait for that.
inline constexpr Duration glance_interval = look_interval / 5;

// An average over the last three looks or so. `latest` is of the time that has `elapsed`.
inline double smoothed(double average, double latest, Duration elapsed = look_interval) {
  const double looks = std::min(in_seconds(elapsed) / in_seconds(look_interval), 1.0);
  return latest + std::pow(0.65, looks) * (average - latest);
}

// The same for a number that can be a hundred times off for a moment. Zero has no past.
inline double smoothed_ratio(double average, double latest) {
  return average > 0 ? std::exp(smoothed(std::log(average), std::log(latest))) : latest;
}

}  // namespace atsfs
