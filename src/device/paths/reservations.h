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

}  // namespace atsfs
