// Looking into the journal of a host that may still be running. Nothing is taken from it but the
// knowledge of how far that host has to checkpoint before a file's map on the disk is complete.
#pragma once

#include "cluster/registry.h"
#include "layout/journal.h"
#include "layout/locks.h"

namespace atsfs {

// Once the tail in `writer`'s slot has reached the result, or `writer` has ended, the disk shows
// every change to the file's map and size that `writer` had acknowledged before this call.
// With `bytes`, that is only the changes to their blocks, and truncations that cut into them.
Task<Result<Sequence>> find_end_of_changes(Session& session, Registry& registry, Incarnation writer,
                                           FileIndex file, ByteRange bytes = every_byte);

}  // namespace atsfs
