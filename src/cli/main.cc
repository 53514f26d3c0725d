#include <fcntl.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <map>

#include "cli/command_list.h"
#include "cli/config.h"
#include "cli/suggestion.h"
#include "cli/target.h"
#include "cli/version.h"

namespace atsfs::cli {
namespace {

constexpr int exit_failure = 1, exit_usage = 2;

const CLI::App* last_command_of(const CLI::App& app) {
  const CLI::App* last = &app;
  while (!last->get_subcommands().empty()) last = last->get_subcommands().front();
  return last;
}

// False unless the parse has left over a word that is nearly an option.
bool explain_mistyped_option(const CLI::App& app) {
  const std::vector<std::string> extra = app.remaining(true);
  if (extra.empty() || !extra.front().starts_with("--")) return false;
  std::vector<std::string> names;
  for (const CLI::Option* option : last_command_of(app)->get_options())
    std::ranges::copy(option->get_lnames(), std::back_inserter(names));
  const std::string typed = extra.front().substr(0, extra.front().find('='));
  const std::optional<std::string> meant = suggest(typed.substr(2), names);
  if (meant) say(stderr, "There is no option '{}'. Did you mean '--{}'?\n", typed, *meant);
  return meant.has_value();
}

// False unless the parse has failed at a word that should have been a command.
bool explain_unknown_command(const CLI::App& app) {
  const CLI::App* const last = last_command_of(app);
  std::vector<std::string> names;
  for (const CLI::App* command : last->get_subcommands({})) {
    if (!command->get_group().empty()) names.push_back(command->get_name());
  }
  const std::vector<std::string> extra = app.remaining(true);
  if (names.empty() || extra.empty() || extra.front().starts_with('-')) return false;
  const std::string prefix = last == &app ? "atsfs" : "atsfs " + last->get_name();
  const bool means_ls = last == &app && extra.front() == "list";
  const std::optional<std::string> meant = means_ls ? "ls" : suggest(extra.front(), names);
  say(stderr, "{} has no command '{}'. {}\n", prefix, extra.front(),
      meant ? fmt::format("Did you mean '{}'?", *meant) : fmt::format("See `{} --help`.", prefix));
  return true;
}

// Else an image would get a closed one's number, and the messages with it. Input and output
// get theirs open the wrong way, so that a stream that goes nowhere is still an error.
bool fill_standard_descriptors() {
  return std::ranges::all_of(std::array{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}, [](int one) {
    return fcntl(one, F_GETFD) >= 0 ||
           open("/dev/null", one == STDOUT_FILENO ? O_RDONLY : O_WRONLY) == one;
  });
}

// Last first, as the parser wants them. `help COMMAND` stands for `COMMAND --help`.
std::vector<std::string> words_to_parse(std::vector<std::string> words) {
  if (!words.empty() && words.front() == "help") {
    words.erase(words.begin());
    words.emplace_back("--help");
  }
  std::ranges::reverse(words);
  return words;
}

int run(int argument_count, char** arguments) {
  CLI::App app("A clustered filesystem for VM images on one shared SCSI LUN", "atsfs");
  app.set_version_flag("--version", "atsfs " + version_and_commit());
  app.require_subcommand(0, 1);
  app.footer(
      "Internal commands are for libvirt's hook, for scripts that run QEMU, and for developers.\n"
      "`atsfs help COMMAND` has the options and examples of a command.");
  app.fallthrough();
  std::string config_file;
  app.add_option("--config", config_file,
                 fmt::format("Settings that come before those of {}", default_config_file))
      ->type_name("FILE");
  app.add_option("--initiator-name", login_options().initiator_name,
                 "The iSCSI name to log in with, for arrays that admit only known ones")
      ->type_name("IQN");
  app.add_option("--chap-secret-file", login_options().chap_secret_file,
                 "A file whose first line is the CHAP secret")
      ->type_name("FILE");
  // It lets a host mount on an array whose ports share a key; no gain in speed was measured. It is
  // off because the host must then wait for every path, and so cannot rejoin while a controller is
  // down. Turn it on when a mount says so. See journal/changing-paths.md.
  app.add_flag("--shared-registrations", login_options().device.shared_registrations,
               "The array gives several paths of a host one reservation key");
  app.add_option("--this-host", this_host(),
                 "The host that this machine last mounted as, whose key a command may replace on a "
                 "kernel device (as for a mount)")
      ->type_name("NAME");
  app.add_option("--started-in", starting_directory())->group("");  // only a keeper gives it

  std::map<std::string, Action> actions = add_commands(app);

  try {
    app.parse(words_to_parse({arguments + 1, arguments + argument_count}));
  } catch (const CLI::ParseError& error) {
    if (explain_unknown_command(app) || explain_mistyped_option(app)) return exit_usage;
    return app.exit(error) == 0 ? 0 : exit_usage;
  }
  if (app.get_subcommands().empty()) {
    say(stderr, "{}", app.help());
    return exit_usage;
  }

  std::string name = app.get_subcommands().front()->get_name();
  // These have no settings, and must start even if their file has been spoilt meanwhile.
  const bool is_a_helper =
      name == "keep" || name == "warden" || name == "fd-proxy" || name == "ring-proxy";
  Status configured = is_a_helper ? ok() : apply_config(app, config_file);
  const CLI::Option& host = *app.get_subcommand("mount")->get_option("--host");
  if (this_host().empty() && host.count() > 0) this_host() = host.results().back();
  Result<int> code = configured ? actions[name]() : fail(configured.error());
  if (Status printed = finish_output(); code && !printed) code = fail(printed.error());
  if (!code) say(stderr, "atsfs {}: {}\n", name, code.error().message);
  return code.value_or(exit_failure);
}

}  // namespace
}  // namespace atsfs::cli

int main(int argument_count, char** arguments) {
  if (!atsfs::cli::fill_standard_descriptors()) return atsfs::cli::exit_failure;
  std::signal(SIGPIPE, SIG_IGN);  // a dropped connection is an error to handle, not a death
  spdlog::set_default_logger(spdlog::stderr_color_mt("atsfs"));
  spdlog::set_pattern("%Y-%m-%d %T.%e %^%l%$: %v");
  spdlog::set_level(spdlog::level::warn);
  return atsfs::cli::run(argument_count, arguments);
}
