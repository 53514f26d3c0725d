// A volume's own LUN cannot be tested, so what `qualify` has found on an empty LUN of the same
// array may be recorded for it. Hosts hear of that when they next read the superblock.
#pragma once

#include "claim/host_session.h"

namespace atsfs {

// Whether a preemption alone drains. Code::invalid unless `model` is that of the volume's LUN.
Task<Status> record_drain_verdict(HostSession& session, std::string model, bool drains);

}  // namespace atsfs
