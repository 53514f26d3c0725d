#include "cli/commands/qualify.h"

#include <sys/utsname.h>

#include <asio/signal_set.hpp>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/target.h"
#include "cli/version.h"
#include "device/kernel/kernel_path.h"
#include "qualify/qualify.h"

namespace atsfs::cli {
namespace {

using qualify::Occupancy;
using qualify::Report;
using qualify::Verdict;

constexpr std::string_view fencing_untested =
    "Fencing was not tested, because that takes two paths to the LUN. Qualify it through a "
    "multipath map or an iscsi:// URL before you trust it.";

struct Options {
  std::string url;
  std::string fencing = "reservations";
  std::string volume_url;
  std::string report_file;
  bool json = false;
  qualify::Options checks;
};

Result<std::unique_ptr<Path>> make_path(EventLoop& loop, OpenOptions options, uint64_t run_id,
                                        bool names_its_port, uint32_t identity, uint32_t place) {
  options.role = KeyKind::host;
  options.host_name = "qualify";
  options.machine_id = run_id + identity;
  if (!options.initiator_name.empty()) {
    // The array may admit only this machine's two names. The host's own is used only once the LUN
    // is known to be free.
    options.host_name += std::to_string(options.machine_id);
    options.has_observers_name = identity != 1;
  }
  ASSIGN(auto paths, make_paths(loop, options, names_its_port));
  if (paths.empty()) return fail(Code::invalid, "the URL is empty");
  return std::move(paths[place % paths.size()]);
}

// The identities are the machine's paths to the LUN, and there are no others.
Result<qualify::PathMaker> kernel_path_maker(EventLoop& loop, const std::string& device_file,
                                             qualify::Options& options) {
  constexpr Duration patience = 100s;  // the kernel keeps a command that was aborted in silence
  ASSIGN(auto disks, find_kernel_disks(device_file));
  std::vector<std::shared_ptr<PathLock>> locks;
  for (const KernelDisk& disk : disks) {
    locks.push_back(std::make_shared<PathLock>(disk));
    ASSIGN(bool ours, locks.back()->try_to_take());
    if (!ours) return fail(Code::busy, "another atsfs on this machine is using {}", device_file);
  }
  // The first two play two hosts, and the ports of one adapter may share a registration.
  std::swap(disks[1 % disks.size()], disks.back());
  std::swap(locks[1 % locks.size()], locks.back());
  options.kernel_paths = uint32_t(disks.size());
  return [&loop, disks, locks, patience](uint32_t, uint32_t place) {
    return std::make_unique<KernelPath>(loop, disks.at(place), locks.at(place), patience);
  };
}

Result<OpenOptions> login_to(const std::string& url) {
  OpenOptions options = login_options();
  options.url = url;
  return with_portals(options);
}

Result<Report> run_checks(const std::string& url, qualify::Options options) {
  EventLoop loop;
  // Stopping halfway would leave a reservation behind, so the first interrupt only warns.
  asio::signal_set signals(loop.context(), SIGINT, SIGTERM);
  bool interrupted = false;
  signals.async_wait([&](std::error_code cancelled, int) {
    if (cancelled) return;
    interrupted = true;
    signals.clear();
    say(stderr, "Finishing, so as to leave the LUN as it was. Interrupt again to stop now.\n");
  });
  ASSIGN(const OpenOptions login, login_to(url));
  const bool names_its_port =
      !uses_kernel_paths(url) && loop.run(must_name_their_ports(loop, login));
  qualify::PathMaker maker =
      std::bind_front(make_path, std::ref(loop), login, loop.random(), names_its_port);
  options.urls = uint32_t(count_paths(url));
  if (is_kernel_device(url) && login.portals.empty()) {
    ASSIGN(maker, kernel_path_maker(loop, url, options));
  }
  Result<Report> report = loop.run(qualify::qualify(loop, maker, options));
  if (interrupted) return fail(Code::not_ready, "interrupted");
  if (!report) return fail(explain_refusal(login, report.error()));
  return report;
}

const char* name_of(Verdict verdict) {
  return verdict == Verdict::passed   ? "passed"
         : verdict == Verdict::failed ? "failed"
                                      : "not tested";
}

std::string conclusion(const Report& report) {
  switch (report.verdict()) {
    case Verdict::passed:
      return "This LUN is fit for atsfs.";
    case Verdict::failed:
      return "This LUN is not fit for atsfs: it could lose or corrupt data. Do what the failed "
             "checks say, or send the file of --report to the array's vendor.";
    case Verdict::not_tested:
      if (report.occupancy == Occupancy::free) {
        return std::string(report.fencing_was_out_of_reach
                               ? fencing_untested
                               : "This LUN is not shown to be fit for atsfs.");
      }
      return fmt::format("Nothing was tested: {}.", reason_not_to_test(report.occupancy));
  }
}

void print_text(const Report& report) {
  say("{}{}\n\n", report.description, report.bytes ? ", " + format_size(report.bytes) : "");
  for (const auto& [check, verdict, detail, took] : report.findings) {
    say("{:<19} {:<11} {}\n", check, name_of(verdict), detail);
  }
  say("\n{}\n", conclusion(report));
  for (const std::string& warning : report.warnings()) say("\nWarning: {}\n", warning);
}

// The message of a failed login has the initiator's name, which is the CHAP name by default.
std::string without_login_name(std::string message) {
  const std::string& name = login_options().initiator_name;
  if (name.empty()) return message;
  for (size_t at = 0; (at = message.find(name, at)) != std::string::npos;) {
    constexpr std::string_view stand_in = "INITIATOR";
    message.replace(at, name.size(), stand_in);
    at += stand_in.size();
  }
  return message;
}

nlohmann::ordered_json limits_of(const LunTraits& traits) {
  return {{"transfer_bytes", traits.max_transfer_sectors * sector_bytes},
          {"write_same_bytes", traits.max_write_same_sectors * sector_bytes},
          {"unmap_bytes", traits.max_unmap_sectors * sector_bytes},
          {"unmap_extents", traits.max_unmap_extents}};
}

// Users publish this, so nothing of the command line may get into it.
std::string as_json(const Result<Report>& report) {
  using Json = nlohmann::ordered_json;
  utsname system{};
  uname(&system);
  Json json{{"version", version_and_commit()}, {"kernel", std::string(system.release)}};
  if (failed_with(report, Code::invalid)) {
    json["error"] = "the command was refused; its message is left out, as it may quote the URL";
  } else if (!report) {
    json["error"] = without_login_name(report.error().message);
  } else {
    const LunTraits& traits = report->traits;
    json.update(Json{{"lun", report->description},
                     {"model", report->model},
                     {"bytes", report->bytes},
                     {"alua", report->has_alua},
                     {"thin", traits.is_thin},
                     {"write_cache", traits.write_cache ? Json(*traits.write_cache) : Json()},
                     {"force_unit_access", traits.force_unit_access},
                     {"limits", limits_of(traits)},
                     {"verdict", name_of(report->verdict())},
                     {"warnings", report->warnings()},
                     {"preemption_drains", report->drains_on != 0}});
    for (const auto& [check, verdict, detail, took] : report->findings) {
      json["checks"][check] = {{"verdict", name_of(verdict)},
                               {"detail", without_login_name(detail)},
                               {"seconds", std::chrono::duration<double>(took).count()}};
    }
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

Task<Result<int>> record_verdict(const Report& report, Volume& volume) {
  const bool drains = report.drains_on != 0;
  CO_TRY(co_await volume.record_drain_verdict(report.model, drains));
  say(stderr, "Recorded: a takeover on that volume will {}reset the LUN.\n",
      drains ? "not normally " : "");
  co_return 0;
}

Result<int> run(Options options) {
  options.checks.reservations = options.fencing != "timed";
  std::ofstream file;
  if (!options.report_file.empty()) {
    std::error_code ignored;
    if (std::filesystem::is_other(options.report_file,
                                  ignored)) {  // the LUN, by a slip of the hand
      return fail(Code::invalid, "{} is no ordinary file; give --report the name of one",
                  options.report_file);
    }
    file.open(options.report_file);  // before the checks, which may take minutes
    if (!file) return fail_with_errno(Code::invalid, "cannot write {}", options.report_file);
  }
  Result<Report> outcome = run_checks(options.url, options.checks);
  if (outcome && options.json) say("{}", as_json(outcome));
  if (outcome && !options.json) print_text(*outcome);
  if (file.is_open() && !(file << as_json(outcome) << std::flush) && outcome) {
    return fail_with_errno(Code::io, "cannot write {}", options.report_file);
  }
  ASSIGN(Report report, std::move(outcome));
  Verdict verdict = report.verdict();
  if (!options.volume_url.empty() && verdict != Verdict::not_tested) {
    TRY(as_member(options.volume_url, std::bind_front(record_verdict, std::cref(report))));
  }
  return verdict == Verdict::passed ? 0 : verdict == Verdict::failed ? 1 : 3;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("URL", options->url, "The LUN, which should be empty")->required();
  app.add_flag("--force", options->checks.force,
               "Nobody is using the data on the LUN: test in 32 MiB of it, and put that back");
  auto* fencing =
      app.add_option("--fencing", options->fencing, "With timed, reservations are not tested")
          ->check(CLI::IsMember({"reservations", "timed"}));
  app.add_option("--record-in", options->volume_url,
                 "The URL of a volume on the same array. If a preemption is shown to drain, that "
                 "volume's takeovers stop resetting the LUN")
      ->excludes(fencing);
  app.add_option("--registrations", options->checks.registrations,
                 "How many keys to try to fit: hosts times paths, and some to spare (256)")
      ->check(CLI::Range(4, 8000));
  add_provoke_flag(app, options->checks.provoke)->excludes(fencing);
  app.add_flag("--json", options->json, "Print JSON");
  app.add_option(
         "--report", options->report_file,
         "Also write the JSON to this file, to attach to a bug. It holds no CHAP name or secret")
      ->type_name("FILE");
  add_examples(app, {"atsfs qualify iscsi://san/iqn.2027-01.com.example:vms/0"});
  return [options] { return run(*options); };
}

const Command command("qualify", "Test whether a LUN can keep data safe", define);

}  // namespace

// It shows within seconds whether a target has SCST's deadlock. It is off because one that has it
// hangs for all its users. Give it where the target can be restarted. See
// journal/bugs/scst-deadlock.md.
CLI::Option* add_provoke_flag(CLI::App& app, bool& provoke) {
  return app.add_flag("--provoke", provoke,
                      "Try for SCST's deadlock. A target that has it hangs until it is restarted");
}

Status require_one_lun(const std::string& url) {
  if (uses_kernel_paths(url) || count_paths(url) == 1) return ok();
  EventLoop loop;
  ASSIGN(const OpenOptions login, login_to(url));
  qualify::PathMaker maker =
      std::bind_front(make_path, std::ref(loop), login, loop.random(), false);
  return loop.run(qualify::require_one_lun(loop, maker, {.urls = uint32_t(count_paths(url))}));
}

Status qualify_for_format(const std::string& url, FormatOptions& format, bool provoke) {
  ASSIGN(Report report, run_checks(url, {.essentials_only = true,
                                         .reservations = !format.timed_fencing,
                                         .force = format.force,
                                         .provoke = provoke}));
  if (report.may_deadlock && report.verdict() != Verdict::failed &&
      (report.occupancy == Occupancy::free || report.occupancy == Occupancy::holds_volume)) {
    return fail(Code::unsupported, "{} is not shown to be fit for atsfs{}. {}", report.description,
                report.occupancy == Occupancy::holds_volume
                    ? ", and cannot be tested while it holds a volume; qualify an empty LUN of the "
                      "same array, and give --skip-qualify"
                    : "",
                report.warnings().at(0));
  }
  format.could_not_be_tested = report.occupancy == Occupancy::holds_volume;
  if (format.could_not_be_tested) return ok();  // formatting judges that, and the volume's use
  if (const char* reason = reason_not_to_test(report.occupancy)) {
    return fail(Code::exists, "{}", reason);
  }
  if (report.verdict() == Verdict::not_tested) say(stderr, "{}\n", fencing_untested);
  format.drains_on = report.drains_on;
  if (report.replaced_a_trial) format.new_lun = false;
  if (report.verdict() != Verdict::failed) return ok();
  std::string reasons;
  for (const auto& [check, verdict, detail, took] : report.findings) {
    if (verdict == Verdict::failed) reasons += fmt::format("\n  {}: {}", check, detail);
    if (verdict == Verdict::failed && check == "reservation") {
      reasons += "\n    The weaker --fencing timed needs none: see `atsfs format --help`.";
    }
  }
  return fail(Code::unsupported, "{} is not fit for atsfs (see `atsfs qualify`):{}",
              report.description, reasons);
}

}  // namespace atsfs::cli
