// Whether an earlier incarnation of this host made a change to a name or an extended attribute.
#pragma once

#include "claim/commit_note.h"
#include "claim/session.h"

namespace atsfs {

// The note's author has been recovered, so its command has landed or never will. Code::io if the
// daemon died with that command on its way, and others have since written the record too often.
Task<Result<bool>> was_committed(Session& session, CommitNote note);

}  // namespace atsfs
