// Whether a daemon's successor could start. That one gets the same command line, and reads the
// configuration files anew.
#pragma once

#include <CLI/CLI.hpp>

#include "daemon/daemon.h"

namespace atsfs::cli {

// The settings that `app`'s command line has. Call it before apply_config() adds the files'.
Json settings_on_command_line(CLI::App& app);

// Adds the "settings" command, which tells those and how the daemon has logged in.
void add_settings_command(Daemon& daemon, const Json& on_command_line, const OpenOptions& login);

// Replaces `app`'s settings with those that the successor of the daemon at `mountpoint` would have.
// With `tries_login`, the array must not deny its login, and a changed one must find the LUN.
Status check_next_settings(CLI::App& app, const std::string& mountpoint, bool tries_login);

}  // namespace atsfs::cli
