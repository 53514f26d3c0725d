#include "cli/report.h"

#include <fmt/chrono.h>
#include <sys/utsname.h>

#include <fstream>

#include "cli/version.h"

namespace atsfs::cli {
namespace {

constexpr Duration patience = 5s;

std::string in_utc(double seconds) {
  return fmt::format("{:%F %T}.{:03}Z", fmt::gmtime(time_t(seconds)),
                     int64_t(seconds * 1000) % 1000);
}

std::string name_of_the_system() {
  constexpr std::string_view key = "PRETTY_NAME=\"";
  std::ifstream file("/etc/os-release");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key)) return line.substr(key.size(), line.size() - key.size() - 1);
  }
  return "unknown";
}

// From dpkg's list, since a program that is asked may wait for the volume.
void add_packages(OrderedJson& versions) {
  constexpr std::array<std::string_view, 7> wanted{
      "qemu-system-x86", "pve-qemu-kvm",    "libvirt-daemon", "pve-manager",
      "open-iscsi",      "multipath-tools", "fuse3"};
  std::ifstream file("/var/lib/dpkg/status");
  std::string package;
  for (std::string line; std::getline(file, line);) {
    const std::string value = line.substr(line.find(' ') + 1);
    if (line.starts_with("Package: ")) package = value;
    if (line.starts_with("Status: ") && !line.ends_with(" installed")) package.clear();
    if (line.starts_with("Version: ") && std::ranges::count(wanted, package) > 0)
      versions[package] = value;
  }
}

// Only what is named here is passed on, so no login can be.
void add_state(OrderedJson& report, const Json& state) {
  report["versions"]["daemon"] = state.value("version", "");
  for (const char* key : {"host", "state", "rejoins", "last_fence"})
    report["daemon"][key] = state.value(key, Json());
  report["paths"] = state.value("paths", Json::array());
  report["counters"] = state.value("counters", Json::object());
}

Result<OrderedJson> gather(const std::string& mountpoint) {
  if (is_device_url(mountpoint))
    return fail(Code::invalid,
                "give a mountpoint, since only a daemon knows how its commands fared");
  ASSIGN(const Target target, resolve_target(mountpoint));
  utsname system{};
  uname(&system);
  OrderedJson report{
      {"time", in_utc(in_seconds(std::chrono::system_clock::now().time_since_epoch()))},
      {"versions",
       {{"atsfs", version_and_commit()},
        {"linux", system.release},
        {"system", name_of_the_system()}}}};
  add_packages(report["versions"]);
  if (!target.daemon) {
    report["problem"] = target.daemon_problem.value_or("the daemon does not answer");
    return report;
  }
  add_state(report, *target.daemon);
  const Result<Json> answer = call_daemon(mountpoint, {{"command", "report"}}, patience);
  if (!answer) {
    report["problem"] = "the daemon does not say how its commands fared, and may be older: " +
                        answer.error().message;
    return report;
  }
  for (const char* key : {"array", "volume", "incidents"}) report[key] = answer->value(key, Json());
  for (OrderedJson& incident : report["incidents"]) {
    for (const char* key : {"first", "last"}) incident[key] = in_utc(incident.value(key, 0.0));
  }
  return report;
}

std::string text_of(const OrderedJson& value) {
  return printable(value.is_string() ? value.get<std::string>() : value.dump());
}

void print_section(const OrderedJson& report, const std::string& key, const char* title) {
  if (!report.contains(key)) return;
  say("\n{}\n", title);
  for (const auto& [name, value] : report[key].items()) {
    if (!text_of(value).empty()) say("  {:<32} {}\n", name, text_of(value));
  }
}

void print_paths(const OrderedJson& paths) {
  Table table{{"PATH", "STATE", "SESSIONS", "TROUBLE"}};
  for (const OrderedJson& path : paths) {
    table.push_back({text_of(path["name"]), text_of(path["state"]), text_of(path["sessions"]),
                     text_of(path["trouble"])});
  }
  say("\n");
  print_table(table);
}

void print_incidents(const OrderedJson& incidents) {
  say("\n{}\n", incidents.empty() ? "No command was slow or failed since this daemon started."
                                  : "Slow and failed commands, the oldest first");
  for (const OrderedJson& each : incidents) {
    std::string line = text_of(each["kind"]);
    if (const double seconds = each["seconds"]; seconds >= 0.1)
      line += fmt::format(", {:.1f} s", seconds);
    for (const char* key : {"command", "detail"}) {
      if (!text_of(each[key]).empty()) line += ": " + text_of(each[key]);
    }
    if (each["count"] > 1)
      line += fmt::format(" ({} like it, until {})", text_of(each["count"]), text_of(each["last"]));
    say("  {}  {}  {}\n", text_of(each["first"]), text_of(each["path"]), line);
  }
}

Result<int> run(const ReportOptions& options) {
  ASSIGN(const OrderedJson report, gather(options.target));
  if (options.json) {
    print_json(report);
  } else {
    say("Report of {}\n", text_of(report["time"]));
    print_section(report, "versions", "Versions");
    print_section(report, "array", "Array");
    print_section(report, "volume", "Volume");
    print_section(report, "daemon", "Daemon");
    if (report.contains("paths")) print_paths(report["paths"]);
    if (report.contains("incidents")) print_incidents(report["incidents"]);
    print_section(report, "counters", "Counters");
    if (report.contains("problem")) say("\nThis is incomplete: {}\n", text_of(report["problem"]));
  }
  return report.contains("problem") ? 1 : 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<ReportOptions>();
  app.add_option("MOUNTPOINT", options->target, "A volume that this host has mounted")->required();
  app.add_flag("--json", options->json, "Print JSON");
  add_examples(app, {"atsfs report /srv/vms"});
  app.footer(
      "It names this host, the LUN and its ports, but no file, login or secret. It works while the "
      "array does not.\n\n" +
      app.get_footer());
  return [options] { return run(*options); };
}

const Command command("report",
                      "Gather versions, paths and failed commands, for a vendor or for us", define);

}  // namespace
}  // namespace atsfs::cli
