// copy_file_range(2). A hole in the source becomes a hole in the destination.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

struct RangeCopy {
  Opening& from;
  uint64_t from_offset;
  Opening& to;
  uint64_t to_offset;
  uint64_t party;  // in whose line it waits for buffers
};

// Returns how much it copied. That is less than `length` at the end of the source, after a failure
// part of the way, after 2 GiB, and when a call has gone on for long: the kernel holds the file's
// lock meanwhile.
Task<Result<uint64_t>> copy_range(Connection& connection, RangeCopy copy, uint64_t length);

}  // namespace atsfs::fuse
