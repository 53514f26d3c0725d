// Keeps watch on the LUN's reservation, which is what makes a takeover binding.
//
// The reservation vanishes with its last key, so a host that unmounts leaves one key behind. The
// janitor removes keys that no slot has named for a long while; its own always stays.
//
// Reservation commands can hold up a whole LUN, so a host at rest asks only once in a stale window,
// and the janitor once in a grace. Each login and each takeover looks at the reservation too.
#pragma once

#include "cluster/heartbeat.h"

namespace atsfs {

// Runs until the session is fenced, and fences it if the reservation is gone.
Task<> watch_reservation(HostSession& session, Registry& registry, Heartbeat& heartbeat);

}  // namespace atsfs
