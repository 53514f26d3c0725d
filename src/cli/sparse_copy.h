// Copies one file's data into an empty file, in parallel. Holes, and blocks of zeros, become holes.
#pragma once

#include <functional>

#include "base/result.h"

namespace atsfs::cli {

struct CopyProgress {
  uint64_t position = 0, size = 0;
  uint64_t written_bytes = 0;
};

// Calls `report` on the caller's thread, a few times a second.
Result<CopyProgress> copy_sparsely(int from, int to, uint64_t size,
                                   const std::function<void(CopyProgress)>& report);

}  // namespace atsfs::cli
