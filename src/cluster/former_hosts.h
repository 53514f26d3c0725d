// Keeps the table of layout/former_hosts.h.
#pragma once

#include "claim/host_session.h"
#include "cluster/heartbeat.h"

namespace atsfs {

// Whether the slot must stay as it is, since the table that would take its copy is not in use yet.
bool awaits_the_table(HostSession& session, std::span<const Peer> peers, const SlotRecord& slot,
                      const HostIdentity& joiner);
// Before a joiner on that machine takes the slot.
Task<Status> remember_former_host(HostSession& session, SlotRecord slot, uint64_t machine_id);
// The sectors that name this host's initiator. It reads nothing unless that name was given.
Task<std::vector<Sector>> find_former_owners(HostSession& session);

}  // namespace atsfs
