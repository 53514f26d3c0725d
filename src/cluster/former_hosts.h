// Keeps the table of layout/former_hosts.h.
#pragma once

#include "claim/host_session.h"
#include "cluster/heartbeat.h"

namespace atsfs {

// By then a host that is back has locked anew what its guests need. A daemon tries at least once a
// second, and a stall does not use up heartbeats.
inline constexpr uint64_t beats_to_lock_anew = 30;

// Before a joiner on that machine takes the slot.
Task<Status> remember_former_host(HostSession& session, std::vector<Peer> peers, SlotIndex index,
                                  uint64_t machine_id);
// Before this host leaves `own`, since an unmount does not end the sessions of paths that are down.
Task<Status> remember_loose_sessions(HostSession& session, SlotRecord own);
// Whether the table still shows that the life with that key was taken over after so many beats.
Task<bool> is_a_former_host(HostSession& session, uint64_t key, uint64_t beats);
// Mends the table, and returns the sectors that name this host's initiator. It does nothing unless
// that name was given.
Task<std::vector<Sector>> find_former_owners(HostSession& session);

// Whether the table shows that the life with that key left its slot after that farewell.
Task<bool> is_known_to_have_left(HostSession& session, uint64_t key, WallTime farewell);

// Writes its damaged pages again, and gives each record its second copy.
Task<Status> mend_former_hosts(HostSession& session);

}  // namespace atsfs
