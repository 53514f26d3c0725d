// A source's links go out with its release (guest/link_watch.h), which a fence prevents. QEMU
// completes its migration all the same.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// Before the answer to a guest's unlock, for which its target still waits. If the opening is
// suspended, the host's next incarnation publishes the links, unless the ticket has been replaced.
Task<Status> publish_links_after_a_fence(Request request, Opening& opening);

}  // namespace atsfs::fuse
