// Changes a setting through a restart of the daemon, and never undoes a later change of it.
#pragma once

#include "machine/control.h"

namespace atsfs::cli {

// The daemon answers `question` with the present values, under the names that `settings` has.
Result<Json> call_to_set(const std::filesystem::path& path, const Json& question,
                         const Json& settings);

}  // namespace atsfs::cli
