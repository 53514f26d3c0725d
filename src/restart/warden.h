// The warden: a process beside each keeper that holds nothing of the mount. If the daemon and the
// keeper are both killed, a child that no signal can end may still have /dev/fuse open (notices.h).
// The warden then fails every request, which would otherwise hang.
#pragma once

#include "machine/mount_table.h"

namespace atsfs {

// The whole life of that process. Its input ends with its keeper, and any byte dismisses it.
void run_warden(const MountEntry& mount);

}  // namespace atsfs
