// The files that a host was writing when it was lost, for `atsfs ls --lost-by`.
#pragma once

#include <set>
#include <string>

#include "check/reading/reader.h"

namespace atsfs::cli {

// Those that it never released, and that nobody has written since. While it is silent or being
// taken over, all that it holds count.
Task<Result<std::set<FileIndex>>> find_lost_files(const check::Reader& reader, std::string host);

}  // namespace atsfs::cli
