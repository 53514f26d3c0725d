#include "cli/command.h"
#include "cli/next_settings.h"
#include "cli/report.h"
#include "machine/control.h"
#include "restart/saved_state.h"

namespace atsfs::cli {
namespace {

constexpr Duration longest_answer = 10s, longest_look = 3s;
constexpr int exit_other_version = 3;

struct Options {
  std::string mountpoint;
  bool only_checks = false, returns_at_once = false, trusts_login = false;
};

Task<Result<int>> look_at_the_format(Status* verdict, const check::Reader& reader) {
  *verdict = require_the_format(reader.superblock().features);
  co_return 0;
}

Result<int> run(CLI::App& program, const Options& options) {
  const std::string& mountpoint = options.mountpoint;
  if (mountpoint.empty()) return fail(Code::invalid, "give a MOUNTPOINT, or --config");
  const Json question{{"command", "state"}};
  ASSIGN(const Json before, call_daemon(mountpoint, question, longest_answer));
  const uint32_t version = before.value("saved_state_version", 0U);
  Status can = check_saved_state_version(version, mountpoint);
  // An older daemon may be serving a volume that this one would refuse.
  if (can && version != saved_state_version)
    TRY(report_on(mountpoint, std::bind_front(look_at_the_format, &can)));
  if (!can) {
    say(stderr, "atsfs restart: {}\n", can.error().message);
    return exit_other_version;
  }
  if (const Status fit = check_next_settings(program, mountpoint, !options.trusts_login); !fit) {
    return fail(Code::invalid, "the next daemon could not start: {}", fit.error().message);
  }
  // An array that does not answer is no obstacle, since the next daemon waits for it.
  const Result<Json> looked = call_daemon(mountpoint, {{"command", "check-restart"}}, longest_look);
  if (failed_with(looked, Code::damaged)) {
    return fail(Code::damaged, "the next daemon could not start: {}", looked.error().message);
  }
  for (const auto& [check, patience] :
       {std::pair("check-answers", longest_look), std::pair("check-paths", longest_answer)}) {
    const Result<Json> checked = call_daemon(mountpoint, {{"command", check}}, patience);
    if (failed_with(checked, Code::busy)) {
      return fail(Code::busy, "this daemon could not end: {}", checked.error().message);
    }
  }
  if (options.only_checks) return 0;
  if (!before.value("is_supervised", false)) {
    return fail(Code::invalid,
                "nobody would start the next daemon. Send SIGUSR2 to process {}, and run its "
                "command again",
                before.value("pid", 0));
  }
  const Result<Json> answer = call_daemon(mountpoint, {{"command", "restart"}}, longest_answer);
  if (!failed_with(answer, Code::io)) TRY(answer);  // it dies without one
  if (options.returns_at_once) return 0;
  ASSIGN(const Json after, call_through_restarts(mountpoint, question));
  say("atsfs {} now serves {}.\n", after.value("version", ""), mountpoint);
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("MOUNTPOINT", options->mountpoint, "A mountpoint (that of --config)");
  app.add_flag("--check", options->only_checks,
               "Only check that this atsfs could take over; 3 if not");
  app.add_flag("--no-wait", options->returns_at_once, "Do not wait for the next daemon");
  // It lets a daemon be given a new URL or secret while the array is away; there is nothing to
  // measure. It is off because a mistake in those costs every guest its disks. Give it only when
  // they are surely right. See journal/bugs/reload-with-a-wrong-login.md.
  app.add_flag("--force", options->trusts_login,
               "Do not try the URL, initiator name and secret on the array first");
  add_examples(app, {"atsfs restart /srv/vms", "atsfs restart --check /srv/vms"});
  return [options, &app]() -> Result<int> {
    const CLI::App& mount = *app.get_parent()->get_subcommand("mount");
    if (options->mountpoint.empty() && mount.count("MOUNTPOINT") > 0) {
      options->mountpoint = mount.get_option("MOUNTPOINT")->as<std::string>();
    }
    return run(*app.get_parent(), *options);
  };
}

const Command command("restart", "Replace this host's daemon while its VMs keep running", define);

}  // namespace
}  // namespace atsfs::cli
