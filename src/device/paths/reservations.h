// What a host does about the LUN's reservation, and about other hosts' keys. Each is as the call of
// the same purpose in device/device.h.
#pragma once

#include "device/paths/path_set.h"

namespace atsfs {

Task<Result<bool>> is_lun_reserved(PathSet& paths);
Task<Status> reserve_lun(PathSet& paths);
Task<Status> release_lun(PathSet& paths);
Task<Status> unregister_unless_last(PathSet& paths);
Task<Result<Preemption>> preempt_host(Runtime& runtime, PathSet& paths, Key victim, PathBits used);

// Removes a key of this host's under which no command can land, if it is there. Unlike
// unregistering, this needs no session on that path, and can never remove the LUN's last key.
Task<> remove_idle_key(PathSet& paths, uint64_t key);

}  // namespace atsfs
