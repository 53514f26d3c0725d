// The formats that wrap a disk in headers and tables, and so are no raw image.
#pragma once

#include <string_view>

#include "base/buffers.h"

namespace atsfs {

// The name of the format whose signature the start of a file has, or else empty. Any guest can
// write one at the start of its raw disk.
std::string_view container_beginning_with(Buffers start);

}  // namespace atsfs
