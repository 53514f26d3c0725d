// A write that must wait for space. The kernel holds the inode's lock until a pwrite is answered,
// and an fsync needs that lock. So a guest's pwrite is answered with EINTR meanwhile, at which QEMU
// repeats it. See journal/waiting-for-space.md.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// In place of Handle::write(). `thread` is the caller's.
Task<Status> write_or_give_way(Filesystem& filesystem, Opening& opening, uint32_t thread,
                               uint64_t offset, Buffers from);
// A guest pauses at ENOSPC, but EAGAIN is an error of its disk.
Status pausing_a_guest(const Filesystem& filesystem, const Opening& opening, Status outcome);

}  // namespace atsfs::fuse
