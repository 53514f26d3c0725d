// The steps that move every leaf of format 1 into a new pair of map blocks, in this order.
//
// Invariant: until the last step, each file keeps one old root page, and its old map blocks as they
// were. So a step that was cut off needs to know nothing of how far it had come.
#pragma once

#include "claim/session.h"

namespace atsfs {

// Writes nothing. Fails if there is no room for the new map blocks, or if the regions cannot be
// trusted to say which blocks are free.
Task<Status> require_room_for_maps(Session& session);

// Writes the leaves into free blocks, and a root that names them over one copy of the old root.
Task<Status> copy_maps(Session& session);
// Marks the new map blocks as used, and the old ones as free.
Task<Status> exchange_map_blocks(Session& session);
Task<Status> replace_old_roots(Session& session);

}  // namespace atsfs
