// Whether an earlier incarnation of this host made a change to a name or an attribute.
#pragma once

#include "claim/claim.h"
#include "claim/commit_note.h"

namespace atsfs {

// The note's author has been recovered, so its command has landed or never will. Code::io if the
// daemon died with that command on its way, and the record's receipts no longer reach back to it.
Task<Result<bool>> was_committed(HostSession& session, CommitNote note);

}  // namespace atsfs
