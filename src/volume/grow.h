// Takes in an enlarged LUN while hosts run. The new regions' records are written first and the
// superblock last, each by compare-and-write, so a crash or a second grower does no harm. Other
// hosts read the superblock now and then, and before they say that the volume is full.
#pragma once

#include "claim/host_session.h"

namespace atsfs {

// Returns the bytes gained.
Task<Result<uint64_t>> grow_volume(HostSession& session);

}  // namespace atsfs
