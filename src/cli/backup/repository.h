// The destination's side of a backup: `atsfs backup serve`. It runs here or behind ssh, and answers
// one Destination (destination.h) on its standard input and output.
#pragma once

#include "base/result.h"

namespace atsfs::cli::backup {

inline constexpr int protocol_version = 1;

Status serve();

}  // namespace atsfs::cli::backup
