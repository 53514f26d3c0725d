// What a create or a resize that was cut off has done, where no root counts what could have undone
// it since: without Feature::dated_sizes. Each call fails if it cannot tell.
#pragma once

#include "layout/snapshot_request.h"
#include "volume/snapshot_group.h"

namespace atsfs {

// Each file has a weight of its own, so that one which leaves a directory cannot hide a change.
Task<Result<uint64_t>> sum_of_epochs(HostSession& session, Directories& directories,
                                     std::vector<FileId> targets);
// The tables must be settled, and the attempt must have ended.
Task<Result<bool>> was_taken(HostSession& session, Directories& directories,
                             SnapshotRequest request, std::optional<uint64_t> epochs_before);
// Never false, since a shrink leaves no trace.
Task<Result<bool>> was_resized(Images& images, SnapshotRequest request);

}  // namespace atsfs
