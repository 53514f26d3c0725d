// Hosts that are kept free of guests for maintenance.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace atsfs::cli {

// Never, for a user who is not root.
Result<bool> is_drained(const std::filesystem::path& mountpoint, const std::string& host);
Status set_drained(const std::filesystem::path& mountpoint, const std::string& host, bool on);
Error host_is_drained(const std::string& host);

}  // namespace atsfs::cli
