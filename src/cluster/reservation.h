// Keeps watch on the LUN's reservation, which is what makes a takeover binding.
//
// The reservation vanishes with its last key, so a host that unmounts leaves its key behind. The
// janitor removes keys that no slot has named for a long while; its own always stays.
#pragma once

#include "cluster/heartbeat.h"

namespace atsfs {

// Runs until the session is fenced, and fences it if the reservation is gone.
Task<> watch_reservation(Session& session, Registry& registry, Heartbeat& heartbeat);

}  // namespace atsfs
