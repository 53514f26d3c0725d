#include "burn_in/burn_in.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "cli/host_name.h"
#include "cli/report.h"
#include "cli/version.h"

namespace atsfs::cli {
namespace {

using burn_in::Check;
using burn_in::Report;
using burn_in::Tally;
using burn_in::Verdict;

struct Options {
  std::string url, report_file;
  burn_in::Options run;
  bool json = false, verbose = false, allows_no_digests = false;
};

double rounded(double seconds) { return std::round(seconds * 100) / 100; }

// What a reader must know beside the verdict.
std::vector<std::string> remarks_on(const Report& report) {
  std::vector<std::string> remarks;
  if (!report.why_halted.empty())
    remarks.push_back("The run ended early: " + report.why_halted + ".");
  if (report.why_halted.empty() && report.seconds < in_seconds(report.length))
    remarks.push_back(
        fmt::format("It was ended before its {} were over.", format_duration(report.length)));
  if (report.tally.unused_paths > 0) {
    remarks.push_back(fmt::format("{} never in use, and so not tested. Fail over to every port.",
                                  counted(report.tally.unused_paths, "path was", "paths were")));
  }
  if (report.hosts_heard < report.hosts) {
    remarks.push_back(fmt::format("This has the results of only {} of the {} hosts.",
                                  report.hosts_heard, report.hosts));
  }
  if (report.has_timed_fencing)
    remarks.emplace_back("With timed fencing the array keeps nobody out, so P3 cannot be shown.");
  if (report.is_too_large_to_fill)
    remarks.emplace_back("The volume is too large to fill. To show P5, use a smaller LUN.");
  if (std::ranges::none_of(report.tally.outages, &burn_in::Outage::path))
    remarks.emplace_back("No path was down, so this shows nothing of a failover or a power cut.");
  return remarks;
}

OrderedJson promises_json(const Tally& tally) {
  OrderedJson list = OrderedJson::array();
  for (const burn_in::Promise& promise : burn_in::promises()) {
    OrderedJson checks;
    for (const Check check : promise.checks) {
      checks[name_of(check)] = {{"verdict", name_of(verdict_on(tally, check))},
                                {"times", tally.exercised[size_t(check)]}};
    }
    list.push_back({{"name", promise.name},
                    {"promise", promise.text},
                    {"verdict", name_of(verdict_on(tally, promise))},
                    {"checks", checks}});
  }
  return list;
}

OrderedJson to_json(const Report& report) {
  const Tally& tally = report.tally;
  OrderedJson failures = OrderedJson::array(), outages = OrderedJson::array();
  for (const burn_in::Violation& each : tally.violations) {
    failures.push_back({{"host", each.host},
                        {"at_seconds", rounded(each.at_seconds)},
                        {"check", name_of(each.check)},
                        {"detail", each.detail}});
  }
  for (const burn_in::Outage& each : tally.outages) {
    outages.push_back({{"host", each.host},
                       {"path", each.path == 0 ? OrderedJson() : OrderedJson(each.path)},
                       {"at_seconds", rounded(each.at_seconds)},
                       {"seconds", rounded(each.seconds)},
                       {"has_ended", each.has_ended}});
  }
  return {{"verdict", name_of(verdict_on(tally))},
          {"remarks", remarks_on(report)},
          {"version", version_and_commit()},
          {"array", printable(report.model)},
          {"volume_bytes", report.volume_bytes},
          {"volatile_cache", report.has_a_volatile_cache},
          {"fencing", report.has_timed_fencing ? "timed" : "reservations"},
          {"takeovers_reset_the_lun", report.takeovers_reset_the_lun},
          {"grace_seconds", in_seconds(report.grace)},
          {"stale_window_seconds", in_seconds(report.stale_window)},
          {"hosts", report.hosts},
          {"paths", report.paths},
          {"unused_paths", tally.unused_paths},
          {"seconds", rounded(report.seconds)},
          {"rounds", report.rounds},
          {"promises", promises_json(tally)},
          {"failures", failures},
          {"longest_reclaim_seconds", rounded(tally.longest_reclaim_seconds)},
          {"unplanned_fences", tally.unplanned_fences},
          {"failed_requests", tally.failed_requests},
          {"outage_count", tally.outage_count},
          {"outages", outages}};
}

void print_outages(const Tally& tally) {
  if (tally.outages.empty()) return;
  Table table{{"AT", "HOST", "OUTAGE", "LASTED"}};
  for (const burn_in::Outage& each : tally.outages) {
    table.push_back(
        {fmt::format("{:.0f} s", each.at_seconds), std::to_string(each.host),
         each.path == 0 ? "requests waited" : fmt::format("path {}", each.path),
         fmt::format("{:.1f} s{}", each.seconds, each.has_ended ? "" : ", to the end")});
  }
  say("\n");
  print_table(table);
}

void print(const Report& report) {
  const Tally& tally = report.tally;
  say("atsfs {} on {}, {}\n{} hosts with {}, {} in {:.0f} s\n", version_and_commit(),
      printable(report.model), format_size(report.volume_bytes), report.hosts,
      counted(report.paths, "path", "paths"), counted(report.rounds, "round", "rounds"),
      report.seconds);
  for (const burn_in::Promise& promise : burn_in::promises()) {
    say("\n{}  {}: {}\n", promise.name, promise.text, name_of(verdict_on(tally, promise)));
    for (const Check check : promise.checks)
      say("{:>12} {}\n", tally.exercised[size_t(check)], what_is_counted(check));
  }
  if (tally.longest_reclaim_seconds > 0) {
    say("{:>12.1f} s until a dead host's space was free, with a stale window of {}\n",
        tally.longest_reclaim_seconds, format_duration(report.stale_window));
  }
  print_outages(tally);
  say("\n{}, {} and {}.\n", counted(tally.outage_count, "outage", "outages"),
      counted(tally.unplanned_fences, "unplanned fence", "unplanned fences"),
      counted(tally.failed_requests, "failed request", "failed requests"));
  for (const burn_in::Violation& each : tally.violations)
    say("Host {}, at {:.0f} s: {}.\n", each.host, each.at_seconds, printable(each.detail));
  for (const std::string& remark : remarks_on(report)) say("{}\n", remark);
  const Verdict verdict = verdict_on(tally);
  say("Verdict: {}.{}\n", name_of(verdict),
      verdict == Verdict::failed ? " Keep no data on this array under atsfs." : "");
}

Task<Result<int>> look_at(const check::Reader& reader) {
  CO_TRY(co_await burn_in::require_a_scratch_volume(reader));
  co_return 0;
}

Result<int> run(Options options) {
  if (!is_device_url(options.url))
    return fail(Code::invalid, "give the scratch LUN's URL or device, and mount it nowhere");
  burn_in::Options& run = options.run;
  ASSIGN(run.host_name, choose_host_name(run.host_name));
  if (run.host_name.size() > burn_in::longest_host_name)
    return fail(Code::invalid, "give --host at most {} characters", burn_in::longest_host_name);
  spdlog::set_level(options.verbose ? spdlog::level::info : spdlog::level::off);
  TRY(report_on(options.url, look_at));
  std::ofstream file;
  if (!options.report_file.empty()) file.open(options.report_file);
  if (!file) return fail_with_errno(Code::io, "cannot write {}", options.report_file);

  run.device = login_options();
  run.device.url = options.url;
  run.device.sessions = default_sessions;
  run.device.without_digests =
      options.allows_no_digests ? WithoutDigests::go_on : WithoutDigests::refuse;
  run.version = version_and_commit();
  run.tell = [](const std::string& text) {
    say(stderr, "{}  {}\n", local_time(std::chrono::system_clock::now()), printable(text));
  };
  EventLoop loop;
  ASSIGN(const Report report, loop.run(burn_in::run(loop, run)));
  options.json ? print_json(to_json(report)) : print(report);
  if (file.is_open() && !(file << to_json(report).dump(2) << '\n').flush())
    return fail_with_errno(Code::io, "cannot write {}", options.report_file);
  const Verdict verdict = verdict_on(report.tally);
  return verdict == Verdict::passed ? 0 : verdict == Verdict::failed ? 1 : 3;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("URL", options->url, "A scratch LUN with an empty volume, as for a mount")
      ->required();
  app.add_option("--hosts", options->run.hosts, "On how many hosts this command is run")
      ->required()
      ->check(CLI::Range(size_t(2), burn_in::max_hosts));
  app.add_option("--host", options->run.host_name, "This host's name (that of the machine)")
      ->type_name("NAME");
  add_duration_option(app, "--for", options->run.length,
                      "How long to run, if each host has been evicted by then (30m)");
  add_duration_option(app, "--patience", options->run.patience,
                      "How much longer than the stale window one step may take (10m)");
  app.add_option("--report", options->report_file, "Also write the report there, as JSON")
      ->type_name("FILE");
  app.add_flag("--allow-no-digests", options->allows_no_digests, "As for a mount");
  app.add_flag("--verbose", options->verbose, "Also log what a daemon would");
  app.add_flag("--json", options->json, "Print JSON");
  add_examples(app, {"atsfs burn-in iscsi://san/iqn.2027-01.com.example:scratch/0 --hosts 3",
                     "atsfs burn-in /dev/mapper/scratch --hosts 4 --for 8h --report array.json"});
  app.footer(
      "It exits with 0 if all five promises passed, 1 if one failed or it could not begin, and 3 "
      "if one was not shown. The report names no host, address or LUN.\n\n" +
      app.get_footer());
  return [options] { return run(*options); };
}

const Command command("burn-in", "Test your array under load and failures, from several hosts",
                      define);

}  // namespace
}  // namespace atsfs::cli
