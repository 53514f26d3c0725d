#include "volume/format.h"

#include "cli/command.h"
#include "cli/commands/qualify.h"
#include "cli/target.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string url;
  std::string fencing = "reservations";
  bool skip_qualify = false, provoke = false;
  FormatOptions format;
};

Task<Result<int>> format_device(const FormatOptions& options, Runtime& runtime, Device& device) {
  if (!options.force) CO_TRY(co_await refuse_remains_of_a_volume(runtime, device, options));
  CO_TRY(co_await format_volume(runtime, device, options));
  if (options.could_not_be_tested) {
    say(stderr,
        "The array was not tested, because the LUN held a volume. If that was made with "
        "--skip-qualify, run 'atsfs qualify' on an empty LUN of the same array.\n");
  }
  say("Formatted {} ({}), with a grace of {} and a stale window of {}.\n",
      device.info().description, format_size(device.info().sectors * sector_bytes),
      format_duration(options.deadlines().grace), format_duration(options.stale_window));
  co_return 0;
}

Result<int> run(Options options) {
  options.format.timed_fencing = options.fencing == "timed";
  if (options.format.timed_fencing != (options.format.max_io_delay > 0s)) {
    return fail(Code::invalid, "--fencing timed and --max-io-delay go together");
  }
  TRY(options.format.deadlines().check());
  // The new volume needs reservation commands, whatever the old one did.
  if (!options.format.timed_fencing) login_options().is_timed_volume = nullptr;
  TRY(options.skip_qualify ? require_one_lun(options.url)
                           : qualify_for_format(options.url, options.format, options.provoke));
  return with_device(options.url, std::bind_front(format_device, std::cref(options.format)));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  FormatOptions& format = options->format;
  app.add_option("URL", options->url, "The LUN")->required();
  app.add_option("--label", format.label, "A name for the volume");
  app.add_flag("--force", format.force, "Overwrite a LUN that holds data, unless it is in use");
  // It spares a format the reading of a thick LUN, and one for timed fencing its wait for old
  // writes, which --max-io-delay and the deadlines set; that was not measured. It is off because no
  // look at a LUN shows that none is on its way. Give it for a LUN that the array has only just
  // made. See journal/bugs/timed-format-lets-old-writes-in.md.
  app.add_flag("--new-lun", format.new_lun,
               "Nothing has ever used the LUN, so it is only sampled for data, and timed fencing "
               "need not wait for old writes");
  // It spares the checks, whose time was not measured. It is off because an unfit array corrupts
  // data, and because with no verdict every takeover resets the LUN. Give it only where the checks
  // cannot run, and another LUN of the array has passed. See journal/shown-to-drain.md.
  app.add_flag("--skip-qualify", options->skip_qualify,
               "Do not test the LUN first. On one that is not fit, data can be corrupted");
  add_provoke_flag(app, options->provoke);
  add_duration_option(app, "--grace", format.grace,
                      "How long a host may be silent before a peer that needs something of it "
                      "takes it over (15s, or the stale window if that is shorter)");
  add_duration_option(app, "--stale-window", format.stale_window,
                      "How long a host may be silent before it is taken over in any case (120s)");
  // Timed fencing serves a LUN that has no reservations. It is off because covering stalls of 90 s
  // takes a failover from 16 to 114 s, and a longer stall still corrupts data. Turn it on only for
  // such a LUN, with a known bound on its delays. See journal/timed-fencing.md.
  app.add_option("--fencing", options->fencing,
                 "How a dead host's writes are kept out. timed is safe only while no delay or "
                 "pause exceeds --max-io-delay (reservations)")
      ->check(CLI::IsMember({"reservations", "timed"}));
  add_duration_option(app, "--max-io-delay", format.max_io_delay,
                      "With timed fencing, the longest that a write can be on its way");
  add_size_option(app, "--region-size", format.region_bytes,
                  "How much space a host claims at a time (by the size of the LUN)");
  add_size_option(app, "--journal-size", format.journal_bytes, "Of each host's journal (likewise)");
  add_size_option(app, "--max-size", format.max_bytes, "How far `grow` can take it (likewise)");
  app.add_option("--max-hosts", format.max_hosts, "How many hosts can mount at once (likewise)");
  app.add_option("--max-files", format.max_files, "How many files and directories (likewise)");
  add_examples(app, {"atsfs format iscsi://san/iqn.2027-01.com.example:vms/0 --label vms",
                     "atsfs format iscsi://san/iqn.2027-01.com.example:vms/0 --grace 30s"});
  return [options] { return run(*options); };
}

const Command command("format", "Make a LUN an empty volume", define);

}  // namespace
}  // namespace atsfs::cli
