// A guest's locks stay out of the lock record, since its lease stands for them. Those of a
// descriptor that has no lease, as with force-share=on, are entered after all.
//
// QEMU locks byte 100 first, so that lock does not show whether a lease will follow. It is known
// when QEMU tests for others' locks, which it does once it has taken all of its own.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// At that test. False if another host has a lock that conflicts with them.
Task<Result<bool>> show_leaseless_locks(Host& host, Opening& opening);
// About once a second. It enters those that an unlock has left with no lease, and takes out those
// that have got one, which spares a migration's downtime both.
Task<> tend_leaseless_locks(OpenFiles& files);

}  // namespace atsfs::fuse
