// How large a disk an image gives its guest. For display only: nothing is decided by it.
#pragma once

#include "check/views/survey.h"

namespace atsfs::check {

// The file's length, or the larger size in its qcow2 header. The guest of a raw image can write
// such a header, so it counts only if it fits the file, and never in a file named *.raw.
Task<Result<uint64_t>> disk_size_of(const Reader& reader, const FileView& file);

}  // namespace atsfs::check
