// What a host does about the LUN's reservation, and about other hosts' keys. Each is as the call of
// the same purpose in device/device.h.
#pragma once

#include "device/paths/path_set.h"

namespace atsfs {

Task<Result<bool>> is_lun_reserved(PathSet& paths);
Task<Status> reserve_lun(PathSet& paths);
Task<Status> release_lun(PathSet& paths);
Task<Status> join_lun(PathSet& paths, Key key, Duration wait_for_room);
Task<Status> leave_lun(Runtime& runtime, PathSet& paths);
Task<Result<Preemption>> preempt_host(Runtime& runtime, PathSet& paths, Key victim, PathBits used,
                                      IsWanted is_wanted);

}  // namespace atsfs
