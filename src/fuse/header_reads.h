// The one request that waits for a resume where any other would fail at a fence.
//
// When a switchover fails, QEMU closes a qcow2 image and reads its header again. If that read
// fails, it drops the image for good, and no resume could give the guest its disk back.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// After a guest's read at offset 0 has failed. True if that was of a qcow2 header, and has waited
// until the guest was resumed. It gives up once the guest is refused or killed.
Task<bool> hold_header_read(Request request, Opening& opening);

}  // namespace atsfs::fuse
