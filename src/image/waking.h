// Waking suspended handles: they take their leases back, and are judged under them.
//
// Invariants:
// - The handles of one call wake in one step, or none does and none keeps a lease.
// - Taking a lease back changes nothing in the file, and a resume that is going to be refused takes
//   none. So a guest that is refused costs its rival nothing.
#pragma once

#include "image/handle.h"
#include "lease/token.h"

namespace atsfs {

class Membership;

// No handle may be in two calls at once. Each may be closed meanwhile, which waits for this.
Task<std::optional<Refusal>> wake(Membership& membership, std::vector<Handle*> handles,
                                  Occasion occasion, LastCheck last_check);

}  // namespace atsfs
