// Configuration files. They are TOML, and a key is the name of a global option or of an argument of
// `atsfs mount`. The command line comes first, then the file of --config, then the default file.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <string>

#include "base/result.h"

namespace atsfs::cli {

inline constexpr const char* default_config_file = "/etc/atsfs/atsfs.toml";

// The option that a key of such a file stands for, or null.
CLI::Option* find_option(CLI::App& app, const std::string& key);

// After `app` has parsed the command line. `chosen_file` may be empty.
Status apply_config(CLI::App& app, const std::string& chosen_file);

// What a daemon's relative paths start from. A keeper tells it to the daemons that it starts, which
// never enter it: it may be gone, or be the mount that they have yet to serve.
std::string& starting_directory();
std::filesystem::path full_path(const std::filesystem::path& path);

}  // namespace atsfs::cli
