// What has come of the commands on one path, for operators. No decision rests on it.
#pragma once

#include <array>

#include "base/units.h"

namespace atsfs {

// From when they were sent, so with no wait on this host.
struct PathCounts {
  static constexpr uint64_t most_small_bytes = 32 * KiB;
  // From 100 us to 1.6 s, and one more for the rest.
  static constexpr size_t bounded_buckets = 15;
  static constexpr Duration upper_bound(size_t bucket) { return 100us * (int64_t(1) << bucket); }

  // Of the small reads, writes and comparisons that were answered.
  std::array<uint64_t, bounded_buckets + 1> small_by_time{};
  uint64_t small_nanoseconds = 0;
  // Of all commands.
  uint64_t busy = 0, failed = 0, lost = 0;

  uint64_t small_commands(size_t from_bucket = 0) const;
  Duration small_mean() const;  // 0 if there are none
  PathCounts& operator+=(const PathCounts& other);
  PathCounts since(const PathCounts& earlier) const;  // all of it, if counting has begun again
};

}  // namespace atsfs
