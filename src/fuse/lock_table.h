// Changes to a file's table of locks, with the leases and the lock record that follow from it.
// All but unlock() are for a caller that holds the file's `lock_changes`.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

Task<Status> set_access(Opening& opening, Access access);
Task<Status> give_up_unlocked_leases(OpenFile& file);
// Makes a change that takes nothing from other hosts, and gives up what it has made needless.
Task<Status> change_table(Opening& opening, std::function<void(ByteLocks&)> change);
Task<Status> unlock(Opening& opening, LockOwner owner, ByteRange range);

}  // namespace atsfs::fuse
