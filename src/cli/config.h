// Configuration files. They are TOML, and a key is the name of a global option or of an argument of
// `atsfs mount`. The command line comes first, then the file of --config, then the default file.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "base/result.h"

namespace atsfs::cli {

inline constexpr const char* default_config_file = "/etc/atsfs/atsfs.toml";

// After `app` has parsed the command line. `chosen_file` may be empty.
Status apply_config(CLI::App& app, const std::string& chosen_file);

}  // namespace atsfs::cli
