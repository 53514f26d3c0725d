#pragma once

#include <string>

namespace atsfs::cli {

// Like 0.4.0+1a2b3c4. It fits in a host's slot.
std::string version_and_commit();

}  // namespace atsfs::cli
