// A command-line option whose text `parse` turns into a Result, whose value goes into `target`.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace atsfs {

template <typename T, typename Parse>
CLI::Option* add_parsed(CLI::App& app, const std::string& name, T& target, Parse parse,
                        const std::string& help) {
  auto store = [&target, parse, name](const std::string& text) {
    auto value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    target = *value;
  };
  return app.add_option_function<std::string>(name, store, help);
}

}  // namespace atsfs
