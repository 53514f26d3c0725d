// Keeps the table of layout/former_hosts.h.
#pragma once

#include "claim/host_session.h"
#include "layout/slot.h"

namespace atsfs {

// Before a joiner on that machine takes the slot.
Task<Status> remember_former_host(HostSession& session, SlotRecord slot, uint64_t machine_id);
// The sectors that name this host's initiator. It reads nothing unless that name was given.
Task<std::vector<Sector>> find_former_owners(HostSession& session);

}  // namespace atsfs
