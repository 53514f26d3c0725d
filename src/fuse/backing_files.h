// The daemon locks a guest's backing files for it, if its QEMU takes no locks. It cannot tell
// those from a medium that a manager rewrites before it changes it, so such a one has a mark.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// After an open, for a guest that may take no locks: keeps writers off a file that it only reads.
Task<Status> lock_for_guest(Opening& opening, bool is_for_writing);
// The guest wants to write the file, or takes locks and so can speak for itself.
Task<Status> unlock_for_guest(Opening& opening);
// Before the first change through an opening of a guest. That guest runs, so a file that it has
// open only to read, with no locks, is not its own disk, waiting for a switchover or left after
// one. A later change would not show that: a source writes one disk as it gives up another. But a
// file that the guest formats becomes an overlay only later, so its growth counts until a base is
// found.
Task<> lock_backing_files(OpenFiles& files, Opening& changing);

}  // namespace atsfs::fuse
