#include <unistd.h>

#include <future>
#include <set>

#include "check/views/health.h"
#include "cli/commands/host_list.h"
#include "cli/file_report.h"
#include "device/kernel/resize.h"

namespace atsfs::cli {
namespace {

using check::Health;
using check::VolumeStatus;
using check::Warning;

// With more, one screen has room only for those that are not well.
constexpr size_t max_hosts_listed = 12, max_guests_listed = 8;

constexpr const char* advice_when_cut_off =
    "check this host's paths and the array, and see 'atsfs status' on another host. Leave the "
    "daemon running: it goes on by itself";

using Deadline = std::chrono::steady_clock::time_point;

struct Options : ReportOptions {
  Duration timeout = 30s;
};

const char* name_of(Health health) {
  return health == Health::ok ? "ok" : health == Health::warning ? "warning" : "critical";
}

void warn_of_daemon(const Target& target, std::vector<Warning>& warnings) {
  if (target.daemon_problem) {
    warnings.push_back(
        {Health::critical, "daemon_down", *target.daemon_problem, "restart atsfs on this host"});
  }
  if (!target.daemon) return;
  if (target.daemon->value("state", "") != "mounted") {
    warnings.push_back({Health::critical, "fenced", "this host was fenced and has not rejoined",
                        "read its log; once it has, run 'atsfs resume' here"});
  }
  if (const auto stopped = target.daemon->value("stopped_guests", std::vector<int>());
      !stopped.empty()) {
    const auto shown = std::span(stopped).first(std::min(stopped.size(), max_guests_listed));
    warnings.push_back(
        {Health::critical, "guests_stopped",
         fmt::format("{} on this host cannot use this volume: {}{}",
                     counted(stopped.size(), "process", "processes"), fmt::join(shown, ", "),
                     shown.size() < stopped.size() ? ", ..." : ""),
         "run 'atsfs resume' on the mountpoint, and end those that it does not resume"});
  }
  for (const Json& path : target.daemon->value("paths", Json::array())) {
    if (const Json refusals = path.value("refused_sessions", Json::array()); !refusals.empty()) {
      warnings.push_back(
          {Health::warning, "sessions_refused",
           fmt::format("this host does without {} on {}, and another may be unable to mount: {}",
                       counted(refusals.size(), "session", "sessions"), path.value("name", ""),
                       refusals[0].get<std::string>()),
           "lower --sessions on every host until all fit, or let the array admit more"});
    }
    if (path.value("gone", false)) {
      warnings.push_back(
          {Health::warning, "path_missing",
           fmt::format("the kernel has removed this host's path {}", path.value("name", "")),
           "see `multipath -ll`, and log in or rescan; it is used as soon as the map has it"});
      continue;
    }
    const std::string name = path.value("name", ""), state = path.value("state", "down");
    if (const std::string trouble = path.value("trouble", ""); !trouble.empty()) {
      warnings.push_back(
          {Health::warning, "path_avoided",
           fmt::format("this host's path {} has been {}, and is avoided", name, trouble),
           "check its cables, its switch and the array's port"});
    }
    if (path.value("usable", true) || state == "standby" || state == "spare") continue;
    warnings.push_back({Health::warning, "path_down",
                        fmt::format("this host's path {} is {}", name, state),
                        "check the network and the array's port"});
  }
}

void warn_of_old_size(const Target& target, const check::Reader& reader,
                      std::vector<Warning>& warnings) {
  if (!is_kernel_device(target.url)) return;
  const uint64_t sectors = reader.device().info().sectors;
  if (sectors_known_to_kernel(target.url).value_or(sectors) >= sectors) return;
  warnings.push_back({Health::warning, "old_size",
                      fmt::format("the LUN has grown and {} has not, so multipathd would turn away "
                                  "a path that returns",
                                  target.url),
                      "run 'atsfs grow' on this host"});
}

OrderedJson health_json(const std::vector<Warning>& warnings) {
  OrderedJson list = OrderedJson::array();
  for (const Warning& warning : warnings) {
    list.push_back({{"level", name_of(warning.level)},
                    {"code", warning.code},
                    {"message", warning.message},
                    {"next_step", warning.next_step}});
  }
  return {{"health", name_of(check::health_of(warnings))}, {"warnings", list}};
}

void print_health(const std::vector<Warning>& warnings) {
  say("health:  {}\n", name_of(check::health_of(warnings)));
  for (const Warning& warning : warnings) {
    say("       * {}\n         next: {}\n", printable(warning.message), warning.next_step);
  }
}

// It is safe, and on some arrays nothing can be done about it, so it does not count as ill health.
bool takeovers_reset_the_lun(const check::Reader& reader) {
  const Superblock& superblock = reader.superblock();
  return !superblock.timed_fencing &&
         (superblock.drains_on == 0 || superblock.drains_on != reader.device().info().fingerprint);
}

bool is_earlier(const FileCount& count) { return count.time != WallTime{}; }

OrderedJson to_json(const VolumeStatus& status, const check::Reader& reader, const Target& target) {
  const Geometry& geometry = reader.geometry();
  const Superblock& superblock = reader.superblock();
  OrderedJson json = health_json(status.warnings);
  json["volume"] = {{"label", superblock.label},
                    {"id", fmt::format("{:016x}", geometry.volume_id)},
                    {"format", superblock.format},
                    {"features", superblock.features.names()},
                    {"fencing", superblock.timed_fencing ? "timed" : "reservations"},
                    {"takeovers_reset_the_lun", takeovers_reset_the_lun(reader)},
                    {"grace_seconds", in_seconds(superblock.grace())},
                    {"stale_window_seconds", in_seconds(superblock.stale_window)},
                    {"region_bytes", geometry.region_blocks * block_bytes},
                    {"max_hosts", geometry.host_slots},
                    {"max_files", geometry.files}};
  auto if_known = [&](uint64_t blocks) {
    return status.hosts.is_use_known ? Json(blocks * block_bytes) : Json();
  };
  json["space"] = {{"total_bytes", geometry.data_blocks() * block_bytes},
                   {"used_bytes", if_known(status.hosts.used_blocks)},
                   {"free_bytes", if_known(geometry.data_blocks() - status.hosts.used_blocks)},
                   {"provisioned_bytes", status.count.provisioned_bytes},
                   {"held_bytes", status.hosts.held_blocks * block_bytes},
                   {"zeroed_ahead_bytes", status.zeroed_blocks * block_bytes},
                   {"being_freed_bytes", status.blocks_being_freed * block_bytes}};
  json["files"] = status.count.files;
  json["directories"] = status.count.directories;
  json["counted_at"] =
      text_or_null(is_earlier(status.count) ? check::format_time(status.count.time) : "");
  json["hosts"] = hosts_json(status.hosts.hosts);
  json["daemon"] = target.daemon ? OrderedJson(*target.daemon) : OrderedJson();
  return json;
}

void print_host_summary(std::vector<check::HostView> hosts) {
  std::map<std::string, size_t> counts;
  Duration oldest{};
  for (const check::HostView& host : hosts) {
    ++counts[state_of(host)];
    if (state_of(host) == "live") oldest = std::max(oldest, *host.heartbeat_age);
  }
  std::vector<std::string> parts;
  parts.reserve(counts.size() + 1);
  for (const auto& [state, count] : counts) parts.push_back(fmt::format("{} {}", count, state));
  if (counts.contains("live")) {
    parts.push_back(fmt::format("oldest live heartbeat {:.1f} s ago", in_seconds(oldest)));
  }
  say("hosts:   {}{}\n", fmt::join(parts, ", "), parts.empty() ? "none" : "");

  const bool lists_all = hosts.size() <= max_hosts_listed;
  std::erase_if(hosts, [&](const check::HostView& host) {
    return host.slot.is_reusable() || (!lists_all && state_of(host) == "live" && !host.is_drained);
  });
  if (hosts.empty()) return;
  say("\n");
  print_hosts(hosts);
}

void print_sessions(const Json& counters) {
  if (counters.value("workers", 0.0) == 0) return;
  say("workers: {} on this host, which has {}\n", counters.value("workers", 0.0),
      counted(uint64_t(counters.value("sessions", 0.0)), "session", "sessions"));
}

void print_held_images(const Json& counters) {
  if (const auto held = uint64_t(counters.value("held_images", 0.0)); held > 0)
    say("array:   busy, so this host holds {} to a fair share; see 'atsfs top'\n",
        counted(held, "image", "images"));
}

void print_paths(const Json& paths) {
  for (const char* heading = "paths:"; const Json& path : paths) {
    const std::string trouble = path.value("trouble", "");
    say("{:9}{}: {}{}{}{}\n", std::exchange(heading, ""), printable(path.value("name", "")),
        path.value("state", path.value("usable", true) ? "up" : "down"),
        trouble.empty() ? "" : ", ", trouble, path.value("in_use", false) ? ", in use" : "");
  }
}

void print_reserve(const VolumeStatus& status, const Target& target) {
  const Json counters =
      target.daemon ? target.daemon->value("counters", Json::object()) : Json::object();
  std::string line = fmt::format("about {} zeroed ahead", format_blocks(status.zeroed_blocks));
  if (counters.contains("reserve_target_blocks")) {
    const auto target_blocks = uint64_t(counters.value("reserve_target_blocks", 0.0));
    line += target_blocks > 0 ? fmt::format(", of {} wanted", format_blocks(target_blocks))
                              : ", and this host wants none";
  }
  if (const auto pace = uint64_t(counters.value("zeroing_bytes_per_second", 0.0)); pace > 0) {
    line += fmt::format("; the array zeroes {}/s", format_size(pace));
  }
  say("         {}\n", line);
}

void print(const VolumeStatus& status, const check::Reader& reader, const Target& target) {
  const Superblock& superblock = reader.superblock();
  const uint64_t total = reader.geometry().data_blocks(), used = status.hosts.used_blocks;
  print_health(status.warnings);
  say("volume:  {}{}{:016x}, fenced by {}, grace {}, stale window {}\n",
      printable(superblock.label), superblock.label.empty() ? "" : ", ",
      reader.geometry().volume_id, superblock.timed_fencing ? "timer" : "reservations",
      format_duration(superblock.grace()), format_duration(superblock.stale_window));
  if (takeovers_reset_the_lun(reader)) {
    say("         each takeover also resets the LUN, which delays every host briefly;\n"
        "         'atsfs qualify --record-in' may show that this array does not need that\n");
  }
  const Features off = Features::of_this_program() - superblock.features;
  say("format:  {}, {}\n", superblock.format,
      off ? fmt::format("to which 'atsfs upgrade' would add {}", to_string(off)) : "up to date");
  if (status.hosts.is_use_known) {
    say("space:   {} of {} used ({}%), {} provisioned\n", format_blocks(used), format_blocks(total),
        100 * used / total, format_size(status.count.provisioned_bytes));
    say("         {} free, of which hosts have reserved {}; {} being freed\n",
        format_blocks(total - used), format_blocks(status.hosts.held_blocks),
        format_blocks(status.blocks_being_freed));
  } else {
    say("space:   {}, of which an unknown part is used: a slot and a region are damaged\n",
        format_blocks(total));
  }
  print_reserve(status, target);
  say("files:   {}, and {}{}\n", status.count.files,
      counted(status.count.directories, "directory", "directories"),
      is_earlier(status.count) ? ", as counted at " + local_time(status.count.time) : "");
  if (target.daemon) print_paths(target.daemon->value("paths", Json::array()));
  if (target.daemon) print_sessions(target.daemon->value("counters", Json::object()));
  if (target.daemon) print_held_images(target.daemon->value("counters", Json::object()));
  print_host_summary(status.hosts.hosts);
}

Task<Result<int>> show(const Options& options, const Target& target, const check::Reader& reader) {
  const check::LocalHost local{target.daemon ? target.daemon->value("host", "") : "",
                               damage_met_by(target)};
  CO_ASSIGN(VolumeStatus status, co_await check::survey_status(reader, local));
  warn_of_daemon(target, status.warnings);
  warn_of_old_size(target, reader, status.warnings);
  if (options.json) {
    print_json(to_json(status, reader, target));
  } else {
    print(status, reader, target);
  }
  co_return int(check::health_of(status.warnings));
}

int show_failure(const Options& options, const Target& target, std::string message,
                 std::string next_step) {
  std::vector<Warning> warnings{{Health::critical, "unreachable", message, next_step}};
  warn_of_daemon(target, warnings);
  if (options.json) {
    print_json(health_json(warnings));
  } else {
    print_health(warnings);
  }
  return int(Health::critical);
}

// A Device waits out any outage, and a monitor must not. A LUN that answers slowly has none.
template <typename Work>
auto in_time(const Options& options, const Target& target, Deadline deadline, Work work) {
  auto done = std::async(std::launch::async, work);
  for (uint64_t answers = 0; std::chrono::steady_clock::now() < deadline;) {
    if (done.wait_for(20ms) != std::future_status::timeout) return done.get();
    if (answers == check::count_of_answered_reads()) continue;
    answers = check::count_of_answered_reads();
    deadline = std::chrono::steady_clock::now() + options.timeout;
  }
  const int code = show_failure(
      options, target,
      fmt::format("the LUN has not answered in {}", format_duration(options.timeout)),
      target.daemon ? advice_when_cut_off
                    : "check the array and the network; hosts wait, and go on when it answers");
  std::fflush(stdout);
  _exit(code);
}

Result<int> run(const Options& options) {
  const Deadline deadline = std::chrono::steady_clock::now() + options.timeout;
  const Result<Target> target =
      in_time(options, {}, deadline, [&] { return resolve_target(options.target); });
  if (!target) {
    return show_failure(options, {}, target.error().message,
                        "check that the volume is mounted there, or give the LUN's URL");
  }
  const Result<int> code = in_time(options, *target, deadline, [&] {
    return report_on(*target, std::bind_front(show, options, *target));
  });
  if (code) return *code;
  return show_failure(options, *target, code.error().message,
                      target->daemon ? advice_when_cut_off : "check the URL and the array");
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_report_options(app, *options);
  add_duration_option(app, "--timeout", options->timeout,
                      "Report the LUN as unreachable after this long with no answer (default 30s)");
  add_examples(app, {"atsfs status /srv/vms", "atsfs status /srv/vms --json --timeout 10s"});
  app.footer("Exits with 0 if all is well, 1 for a warning and 2 if it is critical.\n\n" +
             app.get_footer());
  return [options] { return run(*options); };
}

const Command command("status", "Say whether all is well and, if not, what to do", define);

}  // namespace
}  // namespace atsfs::cli
