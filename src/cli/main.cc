#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <map>

#include "cli/commands.h"

namespace atsfs::cli {
namespace {

constexpr int exit_failure = 1, exit_usage = 2;

int run(int argument_count, char** arguments) {
  CLI::App app("A clustered filesystem for VM images on one shared SCSI LUN", "atsfs");
  app.set_version_flag("--version", "atsfs " ATSFS_VERSION);
  app.require_subcommand(0, 1);
  app.footer("`atsfs COMMAND --help` has the options and examples of a command.");

  std::ranges::sort(all_commands(), {}, &Command::name);
  std::map<std::string, Action> actions;
  for (const Command* command : all_commands()) {
    CLI::App* subcommand = app.add_subcommand(command->name, command->summary)->footer("");
    actions[command->name] = command->define(*subcommand);
  }

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : exit_usage;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return exit_usage;
  }

  std::string name = app.get_subcommands().front()->get_name();
  Result<int> code = actions[name]();
  if (!code) fmt::print(stderr, "atsfs {}: {}\n", name, code.error().message);
  return code.value_or(exit_failure);
}

}  // namespace
}  // namespace atsfs::cli

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);  // a dropped connection is an error to handle, not a death
  spdlog::set_default_logger(spdlog::stderr_color_mt("atsfs"));
  spdlog::set_pattern("%Y-%m-%d %T.%e %^%l%$: %v");
  spdlog::set_level(spdlog::level::warn);
  return atsfs::cli::run(argument_count, arguments);
}
