// Whether a ring was stopped in order, kept in the guest's own memory so that it migrates with it.
//
// QEMU 7.2 migrates neither the requests in flight nor the news that its daemon was gone. A target
// would take the answers so far for the oldest requests, and so repeat some and lose others; and
// its flushes would vouch for writes that only the source knew of.
//
// The state is two bits of the used ring's flags. virtio gives them no meaning, and drivers test
// only the lowest. A driver clears them when it makes a ring.
#pragma once

#include "serve/vhost/ring.h"

namespace atsfs::vhost {

// In rising order of danger.
enum class RingState : uint16_t {
  unused = 0,
  settled = 1 << 14,  // every request that was taken has been answered, and every write flushed
  running = 1 << 15,
};

// For a ring that is not in the guest's memory, these say `unused` and do nothing.
RingState read_state(const GuestMemory& memory, const RingSetup& setup);
void mark_running(const GuestMemory& memory, const RingSetup& setup);
// For a stopped ring whose writes are flushed. It stays `running` if a request is unanswered.
void mark_settled(const GuestMemory& memory, const RingSetup& setup);

}  // namespace atsfs::vhost
