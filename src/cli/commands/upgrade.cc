
#include "base/hooks.h"
#include "claim/settings_note.h"
#include "cli/command.h"
#include "cli/report.h"
#include "cli/target.h"
#include "cluster/feature_switch.h"
#include "device/observers_names.h"
#include "volume/conversion.h"

namespace atsfs::cli {
namespace {

int report(Features switched_on) {
  if (switched_on) {
    say("Switched on: {}. An atsfs that lacks any of these can no longer mount the volume.\n",
        to_string(switched_on));
  } else {
    say("The volume already has every feature of this atsfs.\n");
  }
  return 0;
}

Task<Result<int>> switch_on(Features before, Volume& volume) {
  CO_TRY(co_await volume.switch_on(Features::of_this_program()));
  co_return report(Features::of_this_program() - before);
}

Task<Result<int>> read_features(Features* features, const check::Reader& reader) {
  *features = reader.superblock().features;
  co_return 0;
}

// The older releases' commands had one name at all portals, and no record shows them.
Status require_that_keys_tell_sessions_apart(const std::string& url) {
  if (uses_kernel_paths(url) || !guard("conversion_minds_old_sessions")) return ok();
  EventLoop loop;
  OpenOptions options = login_options();
  options.url = url;
  ASSIGN(options, with_portals(options));
  ASSIGN(const bool is_for_the_name,
         loop.run(needs_a_name_for_each_port(loop, options, {loop.random(), true})));
  if (!is_for_the_name) return ok();
  return fail(
      Code::not_ready,
      "this array keeps one key for a name at all portals, which could let in writes that "
      "a killed command of release 0.3.1 or older has left. Once the array lists no session of "
      "atsfs, run this again with --no-old-writes");
}

Task<Result<int>> begin_to_convert(bool has_no_old_writes, HostSession& session) {
  CO_TRY(co_await shut_out_older_releases(session, has_no_old_writes));
  co_return 0;
}

Task<Result<int>> end_converting(Volume& volume) {
  CO_TRY(co_await finish_conversion(volume));
  co_return 0;
}

struct Words {
  bool has_no_old_writes = false, restores_reservation = false;
};

Result<int> convert(const std::string& url, Words words) {
  if (!words.has_no_old_writes) TRY(require_that_keys_tell_sessions_apart(url));
  const SessionWork begin = std::bind_front(begin_to_convert, words.has_no_old_writes);
  TRY(with_no_slot(url, begin));
  const Result<int> ended = as_member(
      url, end_converting, {.restore_reservation = words.restores_reservation, .converts = true});
  if (failed_with(ended, Code::denied)) {
    return fail(Code::denied, "{}. For a conversion, give --restore-reservation to this command",
                ended.error().message);
  }
  TRY(ended);
  say("The volume has been converted. No older atsfs can mount it.\n");
  // A host that mends gives each inode its copy before it leaves, as the first mount would.
  return as_member(url, [](Volume&) -> Task<Result<int>> { co_return 0; }, {.mends = true});
}

Result<int> upgrade(const std::string& target, Words words) {
  Features before;
  TRY(report_on(target, std::bind_front(read_features, &before)));
  if (!before.has_the_format() && is_device_url(target)) return convert(target, words);
  TRY(require_the_format(before));
  if (words.has_no_old_writes || words.restores_reservation) {
    return fail(Code::invalid,
                "this volume needs no conversion; give that option to a mount that asks for it");
  }
  if (is_device_url(target)) return as_member(target, std::bind_front(switch_on, before));
  ASSIGN(const Json answer, call_daemon(target, {{"command", "upgrade"},
                                                 {"features", Features::of_this_program().bits}}));
  ASSIGN(const uint64_t bits, field<uint64_t>(answer, "switched_on"));
  return report(Features{uint32_t(bits)});
}

int report(Deadlines deadlines) {
  say("The grace is now {}, and the stale window {}.\n", format_duration(deadlines.grace),
      format_duration(deadlines.stale_window));
  return 0;
}

Task<Result<int>> set_on_lun(Deadlines asked, HostSession& session) {
  CO_ASSIGN(const Deadlines deadlines,
            co_await with_a_note(session, change_deadlines(session, asked)));
  co_return report(deadlines);
}

Result<int> set_deadlines(const std::string& target, Deadlines asked) {
  const SessionWork set = std::bind_front(set_on_lun, asked);
  if (is_device_url(target)) return with_no_slot(target, set);
  ASSIGN(const Json answer, call_daemon(target, {{"command", "deadlines"},
                                                 {"grace", asked.grace.count()},
                                                 {"stale_window", asked.stale_window.count()}}));
  ASSIGN(const uint64_t grace, field<uint64_t>(answer, "grace"));
  ASSIGN(const uint64_t window, field<uint64_t>(answer, "stale_window"));
  return report(Deadlines{Duration(grace), Duration(window)});
}

struct Options {
  std::string target;
  Deadlines deadlines;  // a zero keeps that one
  Words words;
};

Result<int> run(const Options& options) {
  const Deadlines& asked = options.deadlines;
  if (asked.grace != 0s && asked.stale_window != 0s) TRY(asked.check());
  return asked == Deadlines{} ? upgrade(options.target, options.words)
                              : set_deadlines(options.target, asked);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("TARGET", options->target, "A mountpoint, or the LUN's URL")->required();
  add_duration_option(app, "--grace", options->deadlines.grace,
                      "How long a host may be silent before a peer that needs something of it "
                      "takes it over (as it is)");
  add_duration_option(
      app, "--stale-window", options->deadlines.stale_window,
      "How long a host may be silent before it is taken over in any case (as it is)");
  app.add_flag("--no-old-writes", options->words.has_no_old_writes,
               "For a conversion: you have seen that the array lists no session of atsfs")
      ->excludes("--grace", "--stale-window");
  app.add_flag(
         "--restore-reservation", options->words.restores_reservation,
         "For a conversion: the LUN has lost its reservation, and atsfs is stopped on every host")
      ->excludes("--grace", "--stale-window");
  add_examples(app,
               {"atsfs upgrade /srv/vms", "atsfs upgrade /srv/vms --grace 15s --stale-window 120s",
                "atsfs upgrade iscsi://san/iqn.2027-01.com.example:vms/0"});
  app.footer(
      "Run it once every host has the new atsfs. It refuses until then, and cannot be undone.\n"
      "`atsfs status` shows beforehand what it would switch on.\n"
      "To convert a volume of release 0.3.0 or 0.3.1, unmount it everywhere, and give its URL.\n"
      "With --grace or --stale-window it changes only that, at any time, and switches nothing on.\n"
      "To change the grace from or to less than 8s, or at all under timed fencing, unmount the\n"
      "volume everywhere and give its URL.\n"
      "If it is interrupted, run it again. An error may come after the change: see `atsfs "
      "status`.\n\n" +
      app.get_footer());
  return [options, &app]() -> Result<int> {
    const Deadlines& asked = options->deadlines;
    if ((app.count("--grace") > 0 && asked.grace == 0s) ||
        (app.count("--stale-window") > 0 && asked.stale_window == 0s)) {
      return fail(Code::invalid, "a deadline cannot be 0; leave its option out to keep it");
    }
    return run(*options);
  };
}

const Command command("upgrade", "Switch on new features, or convert an older volume", define);

}  // namespace
}  // namespace atsfs::cli
