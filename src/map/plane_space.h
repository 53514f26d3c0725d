// The space of a file's wide planes, which its root does not count.
#pragma once

#include "base/task.h"
#include "layout/planes.h"

namespace atsfs {

struct ImageContext;

// As of its last checkpoint.
Task<Result<uint64_t>> count_wide_map_blocks(ImageContext& context, FileId file);

}  // namespace atsfs
