#include <unistd.h>

#include <charconv>
#include <map>

#include "cli/backup/repository.h"
#include "cli/backup/subcommands.h"

namespace atsfs::cli::backup {

void add_destination_options(CLI::App& app, const std::string& name, CommonOptions& options) {
  app.add_option(name, options.destination,
                 "A directory on another volume or any filesystem, or [USER@]HOST:DIRECTORY")
      ->type_name("DESTINATION")
      ->required();
  app.add_option("--ssh", options.ssh, "A command in place of ssh, such as 'ssh -i KEY'")
      ->type_name("COMMAND");
  app.add_flag("--json", options.json, "Print JSON");
}

void add_work_options(CLI::App& app, CommonOptions& options) {
  app.add_option(
         "--parallel", options.parallel,
         fmt::format("How many files a host works on at once (default {})", default_parallel))
      ->type_name("N")
      ->check(CLI::Range(1U, most_parallel).description(""));
  app.add_flag("--progress", options.progress, "Show progress even without a terminal");
}

Result<Duration> parse_age(std::string_view text) {
  uint16_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  const std::string_view unit(end, text.end());
  if (error == std::errc() && unit == "d") return count * 24h;
  if (error == std::errc() && unit == "w" && count < 10'000) return count * 7 * 24h;
  return parse_duration(text);
}

namespace {

Action define_serve(CLI::App& app) {
  add_examples(app, {"ssh site2 atsfs backup serve"});
  return []() -> Result<int> {
    if (isatty(STDIN_FILENO) != 0) return fail(Code::invalid, "only `atsfs backup` runs this");
    TRY(serve());
    return 0;
  };
}

Action define(CLI::App& app) {
  std::map<std::string, Action> actions;
  auto add = [&](const char* name, const char* summary, Action (*definition)(CLI::App&)) {
    actions[name] = definition(*app.add_subcommand(name, summary)->footer(""));
  };
  add("run", "Back up every file below a directory, now and perhaps each day", define_run);
  add("status", "Name the files whose newest good backup is too old", define_status);
  add("list", "Show the backups that a destination has", define_list);
  add("restore", "Bring back a VM, a file or a directory", define_restore);
  add("verify", "Compare each file's newest backup with its source", define_verify);
  add("stop", "End a job, and delete its snapshots. Its backups stay", define_stop);
  add("forget", "Delete all backups of a disk from a destination", define_forget);
  add("join", "Do this host's share of what is due, as the package's timer does", define_join);
  add("serve", "The destination's end of the other commands", define_serve);
  app.require_subcommand(1);
  add_examples(app, {"atsfs backup run /srv/vms --to site2:/srv/dr --keep 7d,4w --daily 01:00",
                     "atsfs backup status /srv/vms",
                     "atsfs backup restore web --from site2:/srv/dr --at yesterday"});
  return [&app, actions] {
    raise_descriptor_limit();
    return actions.at(app.get_subcommands().front()->get_name())();
  };
}

const Command command("backup", "Back up VMs and files, watch over that, and restore them", define);

}  // namespace
}  // namespace atsfs::cli::backup
