// The reserve: unowned regions whose free blocks were zeroed ahead, and which searches prefer.
//
// Nothing records where it is. The region table is cut into stripes, and each has its share, so
// a search from any place meets it within a few reads, and hosts that start apart stay apart.
// Only arithmetic: nothing here bears on safety.
#pragma once

#include <optional>

#include "device/device.h"
#include "layout/geometry.h"

namespace atsfs {

// How far a search usually looks for the reserve, and so the longest stripe.
inline constexpr uint32_t reserve_reach = 2048;

struct Stripe {
  RegionIndex first;
  uint32_t regions = 0;
  uint64_t share_blocks = 0;
};

class Reserve {
 public:
  static constexpr uint64_t max_bytes = 512 * GiB;

  // With no `asked_bytes` it chooses, from the LUN and the size of the volume.
  Reserve(std::optional<uint64_t> asked_bytes, const DeviceInfo& lun, const Geometry& geometry);

  bool operator==(const Reserve&) const = default;
  uint64_t target_blocks() const { return uint64_t(target_regions_) * region_blocks_; }
  uint32_t stripes() const { return uint32_t(divide_up(regions_, stripe_regions_)); }
  // Each comes once in steps 0 to stripes() - 1, in an order that spreads a part-filled reserve.
  Stripe stripe(uint32_t step) const;

 private:
  uint32_t regions_, region_blocks_, target_regions_, stripe_regions_;
};

// An array zeroes apart from its other work, where the scheduler's reads see no queue. This leaves
// that to the hosts' pools, for which writes wait.
class RightOfWay {
 public:
  // `moved_blocks` were claimed or freed by all hosts since the last heartbeat.
  static bool is_a_burst(uint64_t moved_blocks);

  uint32_t batch_blocks() const { return batch_; }
  // Returns how long the array should now be left to the pools.
  Duration note_zeroed(uint32_t blocks, Duration took);

 private:
  uint32_t batch_ = 8;
};

}  // namespace atsfs
