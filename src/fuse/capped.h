// Where the mount's requests wait for `atsfs limit`: on the core, in one line for each file. A read
// waits before it has a buffer, and a write after it has been made. The Backlog sets them aside.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

inline bool is_capped(const Opening& opening) { return opening.file.meter->limiter.is_capped(); }

// For one request of a capped file.
Task<> wait_for_cap(Filesystem& filesystem, Opening& opening, uint64_t bytes);

}  // namespace atsfs::fuse
