// The slots of format 1. They have the first fields of today's, under another magic.
//
// The old atsfs looks at the superblock only once, and may take a slot any time later. It takes a
// slot with today's magic for damage, so once all are closed, no old daemon can ever join.
#pragma once

#include "claim/session.h"

namespace atsfs::format_one {

// Writes nothing. Code::busy if a host is mounted or has a journal that needs a replay.
Task<Status> require_idle_slots(Session& session);

// Gives every slot today's magic. It fails as above if a host got in first, and may then have
// closed some.
Task<Status> close_slots(Session& session);
// Puts back the very bytes that close_slots() found.
Task<Status> reopen_slots(Session& session);

}  // namespace atsfs::format_one
