// How many zeroed blocks to keep ready, and how hard to press the array for them. Only arithmetic:
// nothing here bears on safety.
#pragma once

#include "base/units.h"

namespace atsfs {

// The resting depth, or more for a while after growth that would have used that up.
class Depth {
 public:
  explicit Depth(uint32_t resting_blocks) : resting_(resting_blocks), blocks_(resting_blocks) {}

  uint32_t blocks() const { return blocks_; }
  void note_taken(Duration now);
  void note_dry(Duration now);
  void decay(Duration now);

 private:
  void raise_to(uint64_t blocks, Duration now);

  const uint32_t resting_;
  uint32_t blocks_;
  uint32_t taken_in_second_ = 0;
  Duration raised_at_{}, doubled_at_{}, second_began_{};
};

// How fast the array has lately zeroed, by batches that had no other of this host's beside them.
class ZeroingPace {
 public:
  void note(uint32_t blocks, Duration took);
  uint64_t bytes_per_second() const;  // 0 before the first

 private:
  double blocks_ = 0, seconds_ = 0;  // sums that fade
};

// Zeroing runs at up to twice the rate at which blocks are taken, and backs off while the array
// is slow to answer, since a longer queue there would only delay guests and heartbeats.
class Throttle {
 public:
  explicit Throttle(bool unmaps);

  uint32_t batch_blocks() const { return batch_; }
  // `is_awaited`: the zeroings that are running will not serve all the writes that wait.
  bool allows_another(uint32_t running, bool is_awaited) const;
  void note_taken();
  void note_begun(uint32_t blocks);
  void note_ended(uint32_t blocks, Duration took);

 private:
  const uint32_t resting_zeroings_, max_batch_;
  uint32_t batch_, max_running_;
  uint32_t earned_blocks_ = 0;
};

}  // namespace atsfs
