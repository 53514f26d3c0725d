#pragma once

#include "base/result.h"

namespace atsfs::cli {

// `name` if a host can have it, or the machine's if it is empty.
Result<std::string> choose_host_name(std::string name);

}  // namespace atsfs::cli
