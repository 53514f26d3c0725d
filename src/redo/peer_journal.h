// Looking into the journal of a host that may still be running. Nothing is taken from it but a
// file's size, and how far that host has to checkpoint before the file's map on the disk is whole.
#pragma once

#include "cluster/registry.h"
#include "layout/journal.h"
#include "layout/locks.h"

namespace atsfs {

struct Unpublished {
  // Once the tail in the writer's slot has reached this, or the writer has ended, the disk shows
  // every change that the writer had acknowledged before the look.
  Sequence end;
  std::optional<JournalRecord> last_resize;
};

// With `bytes`, the only changes that count are to their blocks, or truncations that cut into them.
Task<Result<Unpublished>> find_unpublished(Session& session, Registry& registry, Incarnation writer,
                                           FileIndex file, ByteRange bytes = every_byte);

}  // namespace atsfs
