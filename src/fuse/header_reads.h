// The requests that wait for a resume where any other would fail at a fence.
//
// At a switchover, or when one fails, QEMU closes a qcow2 image and reads its header and tables
// again. If such a read fails, it drops the image for good, and no resume could give the guest its
// disk back. A running guest causes none of them. Persistent bitmaps have no known place, so with
// those all requests count, until one succeeds a while after the header's read.
//
// So do all of swtpm's, which maps its file and would die of a read that fails.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// After a guest's read at offset 0, and before it is answered.
void note_header(Filesystem& filesystem, Opening& opening, std::span<const uint8_t> header);
// After any request that has succeeded on the core.
void note_answer(Filesystem& filesystem, Opening& opening);
bool may_be_reopening(const Opening& opening, std::optional<uint64_t> read_offset);
// After such a request has failed. True if it has waited until the guest was resumed. It gives up
// once the guest is refused or killed.
Task<bool> hold_header_read(Request request, Opening& opening);

}  // namespace atsfs::fuse
