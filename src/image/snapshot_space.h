// How much space deleting each snapshot would give back, once the collector is done.
#pragma once

#include "image/snapshot_view.h"

namespace atsfs {

// In bytes, for each row of the view's table, if it alone were deleted. It is as of the last
// checkpoint, and leaves out what the collector would free anyway.
Task<Result<std::vector<uint64_t>>> space_freed_by_deleting(SnapshotView& view);

}  // namespace atsfs
