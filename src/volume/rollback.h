// Rolls a file back, on the asker's own host, once however often the command is repeated.
//
// A repetition compares the file with its Aim, which was taken before the first attempt:
//
//   The table                The file since             The repetition
//   is at the aim's epoch    anything                   rolls back: nothing had been done
//   has this request         has had no other tenure    cuts the zeros beyond the snapshot's size
//   has this request         has the snapshot's size    succeeds, and does nothing
//   has this request         anything else              fails, and does nothing
//   has moved on without it  anything                   fails, and does nothing
#pragma once

#include "volume/snapshots.h"

namespace atsfs {

class Content;

// Whether cutting the file there would lose no data.
Task<Result<bool>> has_only_zeros_from(Content& file, uint64_t offset);

// For Snapshots::roll_back().
Task<Status> make_rollback(ImageContext& context, Images& images, Locks& locks, Aim aim,
                           SnapshotCall call);

}  // namespace atsfs
