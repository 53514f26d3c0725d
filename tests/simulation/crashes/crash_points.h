// Stops a host at each step of an operation, in each manner, and then stops its recoverer at each
// step of the recovery. A step is a command that can change the array (tripwire.h).
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace atsfs::sim {

struct CrashPointTotals {
  uint64_t steps = 0;  // of the operation
  uint64_t single_crashes = 0;
  uint64_t double_crashes = 0;
};

std::vector<std::string> crash_point_operations();

// Every pair of steps is tried. If `thorough`, so is every pair of manners; otherwise the manners
// of double crashes take turns. Returns only if every promise was kept.
CrashPointTotals enumerate_crash_points(const std::string& operation, uint64_t seed, bool thorough);

}  // namespace atsfs::sim
