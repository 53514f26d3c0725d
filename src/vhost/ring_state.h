// Whether a ring was stopped in order, kept in the guest's own memory so that it migrates with it.
//
// QEMU 7.2 migrates neither the requests in flight nor the news that its daemon was gone. A target
// would take the answers so far for the oldest requests, and so repeat some and lose others; and
// its flushes would vouch for writes that only the source knew of.
//
// Nor does QEMU migrate whether the guest sees a write cache. One that sees none sends no flushes,
// whatever image it is restored beside, so a settled ring says that too.
//
// The state and a stamp take up the used ring's flags but for the lowest. virtio gives them no
// meaning, and drivers test only that one. A driver clears them when it makes a ring.
#pragma once

#include "vhost/ring.h"

namespace atsfs::vhost {

// In rising order of danger.
enum class RingState : uint16_t {
  unused = 0,
  settled = 1 << 14,  // every request that was taken has been answered, and every write flushed
  running = 1 << 15,
};

// At which stop a ring was settled. A guest that stops twice leaves two targets different stamps,
// unless it wrote nothing in between.
enum class RingStamp : uint16_t {
  none = 0,
  paused = (1 << 13) - 1,  // by an older daemon, at any count
};
// Those of older daemons have no count for a pause, and so twice as many for a hand-over.
enum class Stamps { older, with_counted_pauses };
RingStamp stamp_of_hand_over(uint32_t write_count, Stamps stamps);
RingStamp stamp_of_pause(uint32_t write_count, Stamps stamps);
bool is_of_another_count(RingStamp stamp, uint32_t write_count);
bool is_of_another_pause(RingStamp stamp, uint32_t write_count);

struct RingMark {
  RingState state = RingState::unused;
  RingStamp stamp = RingStamp::none;
  bool writes_through = false;  // only if it is settled

  auto operator<=>(const RingMark&) const = default;
};

// For a ring that is not in the guest's memory, these say `unused` and do nothing.
RingMark read_mark(const GuestMemory& memory, const RingSetup& setup);
void mark_running(const GuestMemory& memory, const RingSetup& setup);
bool has_unanswered_request(const GuestMemory& memory, const RingSetup& setup);  // once stopped
// For a stopped disk whose writes are flushed, and that has no unanswered request on any ring. One
// ring speaks for all, since a target claims the disk as soon as its first has started.
void mark_settled(const GuestMemory& memory, const RingSetup& setup, RingStamp stamp,
                  bool writes_through);

}  // namespace atsfs::vhost
