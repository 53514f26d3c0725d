// Copies one file's data into an empty file, in parallel. Holes, and blocks of zeros, become holes.
#pragma once

#include <functional>
#include <span>

#include "base/result.h"

namespace atsfs::cli {

struct CopyProgress {
  uint64_t position = 0, size = 0;
  uint64_t written_bytes = 0;
  uint64_t digest = 0;  // of what has been read, whichever of its zeros were holes
};

// Is called on the caller's thread, a few times a second. A failure ends the work.
using CopyObserver = std::function<Status(CopyProgress)>;

// A failure says "cannot `action`".
Status read_all(int file, std::span<uint8_t> into, uint64_t offset, std::string_view action);
Status write_all(int file, std::span<const uint8_t> from, uint64_t offset, std::string_view action);

Result<CopyProgress> copy_sparsely(int from, int to, uint64_t size, const CopyObserver& observe);
// Reads as a copy would, for the digest.
Result<CopyProgress> read_sparsely(int from, uint64_t size, const CopyObserver& observe);

}  // namespace atsfs::cli
