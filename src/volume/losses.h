// Which files lost acknowledged writes when a peer took this host over. That life's unflushed
// writes may not be sent again (P3), but they can be compared with the LUN. journal/resume.md says
// why so.
#pragma once

#include "device/saved_writes.h"
#include "map/context.h"

namespace atsfs {

// It writes nothing. `saved` is oldest first. A file that another host has held since is left out,
// for no handle of `victim` can be resumed on it.
Task<Result<std::vector<FileIndex>>> find_losses(HostSession& session, const Registry& registry,
                                                 HostTag host, Incarnation victim,
                                                 std::span<const Piece> saved);

}  // namespace atsfs
