// A guest's locks stay out of the lock record, since its lease stands for them. Those of a
// descriptor that has no lease, as with force-share=on, are entered after all.
//
// QEMU locks byte 100 first, so that lock does not show whether a lease will follow. It is known
// when QEMU tests for others' locks, which it does once it has taken all of its own. It unlocks
// byte 100 first too, so one that is left as the lease ends is meant to stay.
//
// A switchover does not fail for the record: while that cannot be written, no peer can lock either.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// At that test. False if another host has a lock that conflicts with them.
Task<Result<bool>> show_leaseless_locks(Host& host, Opening& opening);
// Before an unlock, and before a close, either of which may end a lease.
Task<> show_locks_that_outlast(Opening& opening, LockOwner owner, ByteRange unlocked);
Task<> show_locks_that_outlast(OpenFiles& files, Opening& closed);
// About once a second. It enters those that have been missed, and takes out those that have got a
// lease, which spares a migration's downtime that.
Task<> tend_leaseless_locks(OpenFiles& files);

}  // namespace atsfs::fuse
