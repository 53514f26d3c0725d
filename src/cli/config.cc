#include "cli/config.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <filesystem>
#include <sstream>

namespace atsfs::cli {
namespace {

std::string to_text(const toml::node& value) {
  if (value.is_string()) return value.as_string()->get();
  std::ostringstream text;
  text << toml::node_view(value);
  return text.str();
}

// A list of URLs is the same as one text with commas.
Result<std::string> urls_in(const toml::node& value) {
  if (!value.is_array()) return to_text(value);
  if (!value.is_homogeneous(toml::node_type::string))
    return fail(Code::invalid, "a list of URLs needs one or more texts, each in quotes");
  std::vector<std::string> urls;
  for (const toml::node& url : *value.as_array()) urls.push_back(to_text(url));
  return fmt::to_string(fmt::join(urls, ","));
}

Status apply_file(CLI::App& app, const std::string& file) {
  try {
    for (const auto& [key, value] : toml::parse_file(file)) {
      CLI::Option* option = find_option(app, std::string(key.str()));
      if (!option) {
        return fail(Code::invalid, "{}: there is no setting \"{}\". See `atsfs mount --help`", file,
                    key.str());
      }
      if (key == "no-old-writes" || (key == "restore-reservation" && to_text(value) != "false")) {
        return fail(Code::invalid, "{}: give --{} on the command line, for one mount", file,
                    key.str());
      }
      const Result<std::string> text = option->check_name("URL") ? urls_in(value) : to_text(value);
      if (!text) return fail(Code::invalid, "{}: {}", file, text.error().message);
      if (option->count() == 0) option->add_result(*text)->run_callback();
    }
  } catch (const toml::parse_error& error) {
    return fail(Code::invalid, "{}, line {}: {}", file, error.source().begin.line, error.what());
  } catch (const CLI::Error& error) {
    return fail(Code::invalid, "{}: {}", file, error.what());
  }
  return ok();
}

}  // namespace

CLI::Option* find_option(CLI::App& app, const std::string& key) {
  if (CLI::Option* global = app.get_option_no_throw("--" + key)) return global;
  CLI::App& mount = *app.get_subcommand("mount");
  if (CLI::Option* option = mount.get_option_no_throw("--" + key)) return option;
  std::string positional = key;
  std::ranges::transform(positional, positional.begin(), toupper);
  return mount.get_option_no_throw(positional);
}

std::string& starting_directory() {
  std::error_code ignored;
  static std::string directory = std::filesystem::current_path(ignored);
  return directory;
}

std::filesystem::path full_path(const std::filesystem::path& path) {
  return path.is_absolute() ? path : (starting_directory() / path).lexically_normal();
}

Status apply_config(CLI::App& app, const std::string& chosen_file) {
  if (!chosen_file.empty()) TRY(apply_file(app, full_path(chosen_file)));
  std::error_code ignored;
  if (!std::filesystem::exists(default_config_file, ignored)) return ok();
  return apply_file(app, default_config_file);
}

}  // namespace atsfs::cli
