#include "cli/command.h"

namespace atsfs::cli {
namespace {

template <typename T>
CLI::Option* add_parsed_option(CLI::App& app, const std::string& name, T& target,
                               const std::string& help, Result<T> (*parse)(std::string_view)) {
  auto store = [name, parse, &target](const std::string& text) {
    Result<T> value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    target = *value;
  };
  return app.add_option_function<std::string>(name, store, help);
}

}  // namespace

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
  return add_parsed_option(app, name, bytes, help, parse_size)->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& app, std::string name, Duration& duration,
                                 std::string help) {
  return add_parsed_option(app, name, duration, help, parse_duration)->type_name("TIME");
}

}  // namespace atsfs::cli
