// Looking into the journal of a host that may still be running. Nothing is taken from it but the
// knowledge of how far that host has to checkpoint before a file's map on the disk is complete.
#pragma once

#include "cluster/registry.h"
#include "layout/journal.h"

namespace atsfs {

// Once the tail in `writer`'s slot has reached the result, or `writer` has ended, the disk shows
// every change to the file's map and size that `writer` had acknowledged before this call.
Task<Result<Sequence>> find_end_of_changes(Session& session, Registry& registry, Incarnation writer,
                                           FileIndex file);

}  // namespace atsfs
