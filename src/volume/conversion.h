// Brings a volume of an older release to the present format, while nobody has it mounted.
//
//   1. With no slot: switch on the features beyond the format. No older release knows those.
//   2. With a slot: take over each host that such a release has left behind.
//   3. Switch on the rest of the format.
//
// Invariant: from the first step to the last, no release mounts the volume. So a conversion that is
// cut off is just run again, and no older daemon or its guests outlast it.
#pragma once

#include "claim/host_session.h"

namespace atsfs {

class Volume;

// Step 1. Code::busy, with nothing switched on, if such a host still runs. `has_no_old_sessions` is
// the operator's word that the array has none of any of them, and the volume keeps it.
Task<Status> shut_out_older_releases(HostSession& session, bool has_no_old_sessions);

// Steps 2 and 3, on a Volume that was mounted with MountOptions::converts.
Task<Status> finish_conversion(Volume& volume);

}  // namespace atsfs
