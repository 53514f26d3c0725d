// How `atsfs --help` lists the commands: by job, and in the order in which an operator meets them.
#pragma once

#include <map>

#include "cli/command.h"

namespace atsfs::cli {

// Adds every command to the program's parser, and returns their actions by name. Each heading ends
// in "commands", which is how the manual pages and the shell completion find them.
std::map<std::string, Action> add_commands(CLI::App& app);

}  // namespace atsfs::cli
