// Changes whose place the kernel may have taken from its own, outdated idea of a file's size.
//
// One rule: a change goes where the kernel says, unless that is a size which the kernel may have
// and the file has not. Then the system call decides: an append goes to the true end, and anything
// else where it said. If we cannot learn which it was, we refuse. See journal/appends.md.
#pragma once

#include "serve/fuse/request.h"

namespace atsfs::fuse {

// `flags` are the descriptor's. Must be started as its request arrives, because a call's pieces
// come in order. A write that is in no doubt goes straight to its Handle.
Task<Status> write_in_place(Request request, Opening& opening, uint64_t offset, Buffers from,
                            int flags);

// For a write that ended below every size that the kernel could have when it came. It may be
// started at any time, even between two pieces of an append.
Task<Status> overwrite(Request request, Opening& opening, uint64_t offset, Buffers from);

// After an asynchronous write past the end has failed, the kernel truncates the file to the size
// that it has. This refuses that, if it would cut off what another host wrote.
Task<Status> check_truncate_is_meant(Request request, Opening& opening, uint64_t size);

}  // namespace atsfs::fuse
