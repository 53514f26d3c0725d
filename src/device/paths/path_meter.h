// Keeps one path's PathCounts. Any thread may call, and seldom meets another.
#pragma once

#include <array>

#include "base/brief_mutex.h"
#include "device/path_counts.h"
#include "device/scsi/path.h"

namespace atsfs {

class PathMeter {
 public:
  // Whether it is a read, a write or a comparison. The time of any other says little of the array.
  static bool is_timed(const Command& command);

  // `timed_bytes` is 0 for any other.
  void note(const Reply& reply, uint64_t timed_bytes, Duration took);
  PathCounts counts() const;

 private:
  struct alignas(64) Share {
    mutable BriefMutex mutex;
    PathCounts counts;
  };
  std::array<Share, 16> by_thread_;
};

}  // namespace atsfs
