// How a subcommand joins `atsfs snapshot`, as a Command joins the program.
#pragma once

#include "cli/command.h"

namespace atsfs::cli {

struct SnapshotCommand {
  SnapshotCommand(std::string name, std::string summary, Action (*define)(CLI::App&));
};

}  // namespace atsfs::cli
