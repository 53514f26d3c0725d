// Moves this process into another's cgroup, so that the other pays for its memory and its time.
#pragma once

#include <sys/types.h>

#include "base/result.h"

namespace atsfs {

// It takes version 2 of cgroups, and the right to change all of them.
bool can_join_cgroups();
// One that lies outside our cgroup namespace is out of reach, and that is no error.
Status join_cgroup_of(pid_t process);

}  // namespace atsfs
