// A guest that does one thing at a time: it starts, migrates or trims its disk.
//
// Wherever it arrives it writes and syncs a new mark, which it must find again after the next move.
#pragma once

#include "base/units.h"
#include "bench/guest/drive.h"

namespace atsfs::bench {

// Each call returns how long its timed part took, or Code::damaged for a wrong answer.
class Guest {
 public:
  explicit Guest(uint64_t id) : id_(id) {}

  Result<Duration> start(std::unique_ptr<Drive> drive);
  // From the switchover until the target has read, written and synced.
  Result<Duration> move(std::unique_ptr<Drive> target);
  // Writes a page into each of `blocks` blocks, all over the image.
  Result<Duration> scatter(uint64_t blocks);
  // Discards the whole image, and syncs.
  Result<Duration> trim();

 private:
  Status leave_mark();
  Status expect_mark(uint32_t version);

  uint64_t id_;
  uint32_t marks_ = 0;
  std::unique_ptr<Drive> drive_;
};

}  // namespace atsfs::bench
