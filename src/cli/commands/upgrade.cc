#include "check/reading/catalog.h"
#include "claim/settings_note.h"
#include "cli/command.h"
#include "cli/report.h"
#include "cli/target.h"
#include "cluster/feature_switch.h"
#include "volume/attach.h"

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

// A takeover by 0.2 may have skipped the records of such a file. A repair reckons with that only on
// a volume that 0.2 can still mount.
Task<Result<int>> require_sound_leases(Features* features, const check::Reader& reader) {
  *features = reader.superblock().features;
  if (features->has(Feature::stale_guests)) co_return 0;
  CO_ASSIGN(const check::Catalog catalog, co_await check::Catalog::read(reader));
  for (const auto& [index, entry] : catalog.files()) {
    if (entry.lease) continue;
    co_return fail(Code::damaged,
                   "the lease of {} is damaged; run 'atsfs check --repair' before the upgrade",
                   printable(catalog.path_of(index)));
  }
  co_return 0;
}

Result<int> upgrade(const std::string& target) {
  Features before;
  TRY(report_on(target, std::bind_front(require_sound_leases, &before)));
  if (is_device_url(target)) return as_member(target, std::bind_front(switch_on, before), true);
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

// With no slot, since a host that has one stands in the way of some changes.
Task<Result<int>> set_on_lun(Deadlines asked, Runtime& runtime, Device& device) {
  const Key key = make_key(KeyKind::observer, runtime.random());
  CO_ASSIGN(const bool is_registered, co_await register_if_reserved(device, key));
  Result<VolumeDescription> volume = co_await read_description(device);
  Result<Deadlines> deadlines;
  if (volume) {
    HostSession session(runtime, device, *volume);
    deadlines = co_await with_a_note(session, change_deadlines(session, asked));
  }
  if (is_registered) (void)co_await device.unregister_key();
  CO_TRY(volume);
  CO_TRY(deadlines);
  co_return report(*deadlines);
}

Result<int> set_deadlines(const std::string& target, Deadlines asked) {
  if (is_device_url(target)) return with_device(target, std::bind_front(set_on_lun, asked));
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
};

Result<int> run(const Options& options) {
  const Deadlines& asked = options.deadlines;
  if (asked.grace != 0s && asked.stale_window != 0s) TRY(asked.check());
  return asked == Deadlines{} ? upgrade(options.target) : set_deadlines(options.target, asked);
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
  add_examples(app,
               {"atsfs upgrade /srv/vms", "atsfs upgrade /srv/vms --grace 15s --stale-window 120s",
                "atsfs upgrade iscsi://san/iqn.2027-01.com.example:vms/0"});
  app.footer(
      "Run it once every host has the new atsfs. It refuses until then, and cannot be undone.\n"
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

const Command command("upgrade", "Switch on the features of this version of atsfs", define);

}  // namespace
}  // namespace atsfs::cli
