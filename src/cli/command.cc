#include "cli/command.h"

#include "base/parsed_option.h"

namespace atsfs::cli {

Command::Command(std::string command_name, std::string one_line, Action (*definition)(CLI::App&))
    : name(std::move(command_name)), summary(std::move(one_line)), define(definition) {
  all_commands().push_back(this);
}

std::vector<const Command*>& all_commands() {
  static std::vector<const Command*> commands;
  return commands;
}

void add_examples(CLI::App& app, const std::vector<std::string>& lines) {
  app.footer(fmt::format("Examples:\n  {}", fmt::join(lines, "\n  ")));
}

CLI::Option* add_size_option(CLI::App& app, std::string name, uint64_t& bytes, std::string help) {
  return add_parsed(app, name, bytes, parse_size, help)->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& app, std::string name, Duration& duration,
                                 std::string help) {
  return add_parsed(app, name, duration, parse_duration, help)->type_name("TIME");
}

}  // namespace atsfs::cli
