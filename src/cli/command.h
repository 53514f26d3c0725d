// How a command joins the atsfs program. Each has a file in commands/, shaped like this:
//
//   Action define(CLI::App& app) {
//     auto options = std::make_shared<Options>();
//     app.add_option("URL", options->url, "The LUN")->required();
//     add_examples(app, {"atsfs wipe iscsi://san/iqn.2027-01.com.example:vms/0"});
//     return [options] { return run(*options); };
//   }
//   const Command command("wipe", "One line for the list of commands", define);
//
// It also needs a place in command_list.cc. The manual pages and the shell completion are made
// from the same definitions.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "cli/output.h"

namespace atsfs::cli {

// Returns the exit code. An error is printed, and exits with 1.
using Action = std::function<Result<int>()>;

struct Command {
  Command(std::string command_name, std::string one_line, Action (*definition)(CLI::App&));

  std::string name;
  std::string summary;
  Action (*define)(CLI::App&);
};

std::vector<const Command*>& all_commands();

void add_examples(CLI::App& app, const std::vector<std::string>& lines);
CLI::Option* add_size_option(CLI::App& app, std::string name, uint64_t& bytes, std::string help);
CLI::Option* add_duration_option(CLI::App& app, std::string name, Duration& duration,
                                 std::string help);

}  // namespace atsfs::cli
