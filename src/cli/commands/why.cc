#include <sys/stat.h>

#include "cli/file_report.h"
#include "cli/fleet_rates.h"
#include "cli/snapshot_calls.h"
#include "machine/control.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

// The question and the answer take a heartbeat each, and an image may have just begun to be used.
constexpr int beats_for_an_answer = 2 * beats_between_pages;
constexpr size_t most_neighbours = 5;
// A queue that is held up for so much of the time has more waiting than is seen.
constexpr int telling_percent = 50;

struct Answer {
  std::string host;
  Diagnosis diagnosis;
};

struct Finding {
  std::string path;
  Caps caps;
  std::optional<Answer> answer;  // nothing if no host has it open
  Json neighbours = Json::array();
};

Duration time_of(uint32_t microseconds) { return 1us * int64_t(microseconds); }
bool is_in_use(const Diagnosis& found) {
  return found.requests > 0 || found.percent_at_limit > 0 || found.waited_seconds > 0;
}

std::array<std::pair<std::string_view, Duration>, 4> parts_of(const Diagnosis& found) {
  return {{{"limit", time_of(found.limit_microseconds)},
           {"share", time_of(found.share_microseconds)},
           {"atsfs", time_of(found.own_microseconds)},
           {"array", time_of(found.array_microseconds)}}};
}

Duration total_of(const Diagnosis& found) {
  Duration total{};
  for (const auto& [name, time] : parts_of(found)) total += time;
  return total;
}

std::string_view cause_of(const Diagnosis& found) {
  if (found.waited_seconds > 0) return "stall";
  if (found.failures > 0) return "errors";
  if (!found.is_wait_whole && found.percent_at_limit >= telling_percent) return "limit";
  if (!found.is_wait_whole && found.percent_held >= telling_percent) return "share";
  return std::ranges::max(parts_of(found), {}, [](const auto& part) { return part.second; }).first;
}

bool is_slower(const PathNote& path) {
  return path.others_microseconds > 0 &&
         time_of(path.microseconds) > 2 * time_of(path.others_microseconds) + 1ms;
}

bool is_remarkable(const PathNote& path) {
  return is_slower(path) || path.is_avoided || path.busy > 0 || path.lost > 0;
}

std::string next_step(const Diagnosis& found) {
  const std::string_view cause = cause_of(found);
  if (cause == "stall" || cause == "errors") return "see 'atsfs status' and the log on that host";
  if (cause == "limit") return "raise its limit, or its directory's, with 'atsfs limit'";
  if (cause == "share")
    return "it is among the busiest on a full array; limit the others, or give it an 'atsfs "
           "weight'";
  if (cause == "atsfs") {
    return "see 'atsfs status' on that host, and its processors; writes to new space, or of less "
           "than 4 KiB, also take longer";
  }
  if (is_remarkable(found.worst_path)) return "check that path's cables, switch and array port";
  return "if that is too slow, see whether these images or another LUN keep the array busy";
}

OrderedJson to_json(const Finding& finding) {
  OrderedJson json{{"image", finding.path},
                   {"host", finding.answer ? OrderedJson(finding.answer->host) : OrderedJson()},
                   {"limit", caps_to_json(finding.caps)},
                   {"requests_per_second", 0},
                   {"cause", nullptr}};
  if (!finding.answer || !is_in_use(finding.answer->diagnosis)) return json;
  const Diagnosis& found = finding.answer->diagnosis;
  json["requests_per_second"] = 1000.0 * found.requests / std::max(found.milliseconds, 1U);
  json["cause"] = cause_of(found);
  json["latency_seconds"] = {{"total", in_seconds(total_of(found))}};
  for (const auto& [name, time] : parts_of(found))
    json["latency_seconds"][std::string(name)] = in_seconds(time);
  json["failures"] = found.failures;
  json["waited_seconds"] = found.waited_seconds;
  json["wait_is_whole"] = found.is_wait_whole;
  json["share_at_limit"] = found.percent_at_limit / 100.0;
  json["share_held"] = found.percent_held / 100.0;
  const PathNote& path = found.worst_path;
  json["path"] = !is_remarkable(path)
                     ? OrderedJson()
                     : OrderedJson{{"name", path.name},
                                   {"avoided", path.is_avoided},
                                   {"takes_over_seconds", path.microseconds / 1e6},
                                   {"others_take_under_seconds", path.others_microseconds / 1e6},
                                   {"busy", path.busy},
                                   {"lost", path.lost}};
  json["neighbours"] = OrderedJson(finding.neighbours);
  return json;
}

void line(std::string_view heading, const std::string& text) {
  say("{:9}{}\n", heading, printable(text));
}

void print_path(const PathNote& path) {
  std::vector<std::string> notes;
  if (path.is_avoided) notes.emplace_back("is avoided");
  if (is_slower(path)) {
    notes.push_back(fmt::format("always takes over {}, and another can take under {}",
                                format_duration(time_of(path.microseconds)),
                                format_duration(time_of(path.others_microseconds))));
  }
  if (path.busy > 0) notes.push_back(fmt::format("had {} BUSY answers", path.busy));
  if (path.lost > 0) notes.push_back(fmt::format("lost {} commands", path.lost));
  line("path:", fmt::format("{} {}", path.name, fmt::join(notes, "; ")));
}

void print(const Finding& finding) {
  if (!finding.answer) return line("image:", finding.path + " is open on no host");
  const auto& [host, found] = *finding.answer;
  const double seconds = std::max(found.milliseconds, 1U) / 1000.0;
  line("image:",
       fmt::format("{} on {}{}, with {} ended in {:.0f} s", finding.path, host,
                   note_of_caps(finding.caps),
                   counted(found.requests, "read or write", "reads and writes"), seconds));
  if (!is_in_use(found)) return;
  if (found.failures > 0) line("errors:", fmt::format("{} of those failed", found.failures));
  if (found.waited_seconds > 0)
    line("stall:", fmt::format("a request has waited for {} s", found.waited_seconds));
  std::vector<std::string> parts;
  for (const auto& [name, time] : parts_of(found))
    parts.push_back(fmt::format("{} {}", name, time == 0s ? "0" : format_duration(time)));
  line("latency:",
       fmt::format("{} = {}", format_duration(total_of(found)), fmt::join(parts, " + ")));
  if (!found.is_wait_whole) {
    line("", fmt::format("Its queue waits for its limit {}% of the time, and for its share {}%. "
                         "Those parts recur for each request that the guest has queued ahead.",
                         found.percent_at_limit, found.percent_held));
  }
  if (is_remarkable(found.worst_path)) print_path(found.worst_path);
  const std::string_view cause = cause_of(found);
  if (cause == "share" || cause == "array") {
    for (const char* heading = "busiest:"; const Json& row : finding.neighbours) {
      const uint64_t bytes = row["read"].value("bytes_per_second", uint64_t(0)) +
                             row["write"].value("bytes_per_second", uint64_t(0));
      line(std::exchange(heading, ""),
           fmt::format("{} on {}: {} requests and {} a second", row.value("image", ""),
                       row.value("host", ""), row.value("requests_per_second", uint64_t(0)),
                       format_size(bytes)));
    }
  }
  line("cause:", std::string(cause));
  line("next:", next_step(found));
}

// Of the host on which it is busiest.
Task<Result<std::optional<Answer>>> await_answer(const check::Reader& reader,
                                                 std::string mountpoint, FileId file) {
  const Duration beat = reader.superblock().deadlines().beat_interval();
  const Json question{{"command", "ask-about"}, {"inode", file.inode_number()}};
  std::optional<Answer> best;
  for (Duration asked{}; asked < beats_for_an_answer * beat;) {
    CO_ASSIGN(const Json reply, call_daemon(mountpoint, question, 30s));
    co_await reader.runtime().sleep(beat / 2);
    if (reply.value("is_asking", false)) asked += beat / 2;
    CO_ASSIGN(const check::HostSurvey survey, co_await check::survey_hosts(reader));
    for (const check::HostView& host : survey.hosts) {
      for (const Diagnosis& found : host.page.diagnoses) {
        const bool is_busier = !best || found.requests >= best->diagnosis.requests;
        if (found.file == file && !host.is_silent && is_busier) best = {host.slot.name, found};
      }
    }
    if (best && is_in_use(best->diagnosis)) break;
  }
  co_return best;
}

Task<Result<int>> explain(const ReportOptions& options, FileId file, const check::Reader& reader) {
  CO_ASSIGN(const MountEntry mount, find_mount(options.target));
  Finding finding;
  CO_ASSIGN(finding.answer, co_await await_answer(reader, mount.mountpoint, file));
  CO_ASSIGN(const auto files, co_await check::examine_files(reader, {file.index}));
  if (files.empty() || files[0].id != file)
    co_return fail(Code::not_found, "{} has been deleted", options.target);
  if (!finding.answer && !files[0].writer.empty()) {
    co_return fail(Code::not_ready, "{} holds it, and has not answered; see 'atsfs status'",
                   printable(files[0].writer));
  }
  finding.path = files[0].path;
  CO_ASSIGN(finding.caps, co_await check::caps_of(reader, file, finding.path));
  FleetRates fleet(reader);
  CO_ASSIGN(const Json rates, co_await fleet.read(most_neighbours + 1));
  for (const Json& row : rates["images"]) {
    if (row["image"] != finding.path && finding.neighbours.size() < most_neighbours)
      finding.neighbours.push_back(row);
  }
  if (options.json) {
    print_json(to_json(finding));
  } else {
    print(finding);
  }
  co_return 0;
}

Result<int> run(const ReportOptions& options) {
  if (is_device_url(options.target))
    return fail(Code::invalid, "give the path of an image on a mounted volume, and not a URL");
  struct stat found{};
  if (stat(options.target.c_str(), &found) != 0)
    return fail(Code::not_found, "{}: {}", options.target, strerror(errno));
  if (!S_ISREG(found.st_mode))
    return fail(Code::invalid, "{} is no image; 'atsfs top --all' shows the busiest",
                options.target);
  ASSIGN(const uint64_t inode, image_at(options.target));
  return report_on(options.target,
                   std::bind_front(explain, options, FileId::from_inode_number(inode)));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<ReportOptions>();
  app.add_option("IMAGE", options->target, "A file on a mounted volume, in use on any host")
      ->required();
  app.add_flag("--json", options->json, "Print JSON, with times in seconds");
  add_examples(app, {"atsfs why /srv/vms/web.raw", "atsfs why /srv/vms/web.raw --json"});
  return [options] { return run(*options); };
}

const Command command("why", "Explain why a VM's disk is slow", define);

}  // namespace
}  // namespace atsfs::cli
