// Whether a ring was stopped in order, kept in the guest's own memory so that it migrates with it.
//
// QEMU 7.2 migrates neither the requests in flight nor the news that its daemon was gone. A target
// would take the answers so far for the oldest requests, and so repeat some and lose others; and
// its flushes would vouch for writes that only the source knew of.
//
// Nor does QEMU migrate whether the guest sees a write cache. One that sees none sends no flushes,
// whatever image it is restored beside, so a settled ring says that too.
//
// A settled ring also carries the ticket of the guest's hold, to a migration's target or a restore.
//
// The state and a checksum of the ticket take up the used ring's flags but for the lowest. virtio
// gives them no meaning, and drivers test only that one. A driver clears them when it makes a ring.
// The ticket replaces the lengths in the two oldest used entries. A driver has read those already,
// unless its whole ring was in flight, and a block driver goes by a request's status, not its
// length.
#pragma once

#include "layout/file.h"
#include "vhost/ring.h"

namespace atsfs::vhost {

// In rising order of danger.
enum class RingState : uint16_t {
  unused = 0,
  settled = 1 << 14,  // every request that was taken has been answered, and every write flushed
  running = 1 << 15,
};

struct RingMark {
  RingState state = RingState::unused;
  // Only a settled ring has these two.
  Ticket ticket;
  bool writes_through = false;
  bool was_loaded = false;  // a running ring has come with memory from another time

  auto operator<=>(const RingMark&) const = default;
};

// For a ring that is not in the guest's memory, these say `unused` and do nothing.
RingMark read_mark(const GuestMemory& memory, const RingSetup& setup);
void mark_running(const GuestMemory& memory, const RingSetup& setup);
bool has_unanswered_request(const GuestMemory& memory, const RingSetup& setup);  // once stopped
// For a stopped disk whose writes are flushed, and that has no unanswered request on any ring. One
// ring speaks for all, since a target claims the disk as soon as its first has started.
void mark_settled(const GuestMemory& memory, const RingSetup& setup, Ticket ticket,
                  bool writes_through);

}  // namespace atsfs::vhost
