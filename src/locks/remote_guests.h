// QEMU's locks on other hosts, as their leases show them: a writer that asked outright, and any
// reader, count as sharing all of QEMU's bytes.
//
// A guest takes its lease and then reads the lock record. Any other locker enters that record and
// then calls this. So at least one of them sees the other.
#pragma once

#include <optional>

#include "layout/locks.h"
#include "map/context.h"

namespace atsfs {

// Whoever asks for the lock needs a silent guest's host. Whoever only looks does not.
enum class Asks { to_look, to_lock };

// One that conflicts with `wanted`. It costs nothing unless that is exclusive and covers such a
// byte.
Task<Result<std::optional<LockedRange>>> find_remote_guest(ImageContext& context, FileId file,
                                                           LockedRange wanted,
                                                           Asks asks = Asks::to_look);

}  // namespace atsfs
