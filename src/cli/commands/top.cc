#include <dirent.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <thread>

#include "cli/fleet_rates.h"
#include "device/open.h"
#include "guest/activity.h"
#include "layout/status_page.h"
#include "machine/control.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

struct Options {
  std::string mountpoint;
  Duration interval = 1s;
  uint64_t count = 0, rows = 20;
  bool json = false, all = false;
};

// The daemon knows images by inode number only.
class Names {
 public:
  explicit Names(std::filesystem::path mountpoint) : mountpoint_(std::move(mountpoint)) {}

  const std::string& of(uint64_t inode) {
    if (!names_.contains(inode)) walk("");
    return names_.try_emplace(inode, fmt::format("(inode {})", inode)).first->second;
  }

 private:
  void walk(const std::filesystem::path& directory) {
    std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir((mountpoint_ / directory).c_str()),
                                               closedir);
    while (const dirent* entry = stream ? readdir(stream.get()) : nullptr) {
      std::string_view name = entry->d_name;
      if (name == "." || name == "..") continue;
      names_[entry->d_ino] = directory / name;
      if (entry->d_type == DT_DIR) walk(directory / name);
    }
  }

  std::filesystem::path mountpoint_;
  std::map<uint64_t, std::string> names_;
};

struct Sample {
  Duration time{};
  std::map<uint64_t, Json> images;  // by inode number
};

Result<Sample> take_sample(const std::string& mountpoint) {
  ASSIGN(Json answer, call_daemon(mountpoint, {{"command", "activity"}}, 5s));
  Sample sample{Duration(answer.value("nanoseconds", int64_t(0)))};
  for (const Json& image : answer["images"]) sample.images[image.at("inode")] = image;
  return sample;
}

Json rates(const Json& before, const Json& after, double seconds) {
  // An image that was closed and opened again counts from zero.
  bool continues = before.is_object() && before.at("requests") <= after.at("requests") &&
                   before.at("nanoseconds") <= after.at("nanoseconds");
  auto rise = [&](const char* name) {
    return after.value(name, 0.0) - (continues ? before.value(name, 0.0) : 0.0);
  };
  return {{"per_second", rise("requests") / seconds},
          {"bytes_per_second", rise("bytes") / seconds},
          {"mean_latency_seconds", rise("nanoseconds") / 1e9 / std::max(rise("requests"), 1.0)}};
}

// Of the images that were in use, those that wait first, and then the busiest.
std::vector<Json> compare(Sample& before, const Sample& after, Names& names) {
  double seconds = in_seconds(after.time - before.time);
  std::vector<Json> rows;
  for (const auto& [inode, image] : after.images) {
    Json row;
    double requests = 0;
    for (std::string_view name : operation_names) {
      std::string operation(name);
      row[operation] = rates(before.images[inode][operation], image.at(operation), seconds);
      requests += row[operation].value("per_second", 0.0);
    }
    row["waited_seconds"] = image.value("waited_seconds", 0);
    auto share_of = [&](const char* nanoseconds) {
      const Json& earlier = before.images[inode];
      const double then = earlier.is_object() ? earlier.value(nanoseconds, 0.0) : 0.0;
      return std::clamp((image.value(nanoseconds, 0.0) - then) / 1e9 / seconds, 0.0, 1.0);
    };
    row["share_at_limit"] = share_of("nanoseconds_at_limit");
    row["share_held"] = share_of("nanoseconds_held");
    if (requests == 0 && row["waited_seconds"] == 0 && row["share_at_limit"] == 0) continue;
    row["image"] = names.of(inode);
    row["limit"] = caps_to_json(decode_caps(image.value("caps", "")));
    row["requests_per_second"] = requests;
    rows.push_back(std::move(row));
  }
  std::ranges::sort(rows, std::greater(), [](const Json& row) {
    return std::pair(row.value("waited_seconds", 0), row.value("requests_per_second", 0.0));
  });
  return rows;
}

std::string cells(const Json& rate, bool with_bytes) {
  auto latency = Duration(int64_t(rate.value("mean_latency_seconds", 0.0) * 1e9));
  std::string bytes = format_size(uint64_t(rate.value("bytes_per_second", 0.0))) + "/s";
  return fmt::format("{:>9.0f}{}{:>9}", rate.value("per_second", 0.0),
                     with_bytes ? fmt::format("{:>13}", bytes) : "",
                     latency == 0s ? "-" : format_duration(latency));
}

Caps caps_from_json(const Json& limit) {
  auto number = [](const Json& cap) { return cap.is_null() ? 0 : cap.get<uint64_t>(); };
  return {number(limit.at("iops")), number(limit.at("bytes_per_second"))};
}

std::string note_of_wait(const Json& row) {
  const std::string wait = describe_wait(row.value("waited_seconds", 0) * 1s);
  if (!wait.empty()) return fmt::format("  ({})", wait);
  if (row.value("share_held", 0.0) > 0) return "  (held to its share of a busy array)";
  const double share = row.value("share_at_limit", 0.0);
  return share == 0 ? ""
                    : fmt::format("  (held at its limit for {:.0f}% of the time)", 100 * share);
}

void print_rows(std::string_view heading, const std::vector<Json>& rows, uint64_t most,
                auto subject_of) {
  say("\n{:>9}{:>13}{:>9}{:>9}{:>13}{:>9}{:>9}{:>9}  {}\n", "READS/S", "READ", "LATENCY",
      "WRITES/S", "WRITTEN", "LATENCY", "SYNCS/S", "LATENCY", heading);
  for (const Json& row : std::span(rows).first(std::min<size_t>(rows.size(), most))) {
    say("{}{}{}  {}{}\n", cells(row["read"], true), cells(row["write"], true),
        cells(row["sync"], false), printable(subject_of(row)), note_of_wait(row));
  }
}

void clear_screen(const Options& options) {
  if (isatty(STDOUT_FILENO) && options.count != 1) say("\033[H\033[2J");
}

void print_table(const Options& options, size_t open_images, const std::vector<Json>& rows) {
  clear_screen(options);
  say("{}: {} open on this host, {} in use. Latencies are means.\n", options.mountpoint,
      open_images, rows.size());
  print_rows("IMAGE", rows, options.rows, [](const Json& row) {
    return row.value("image", "") + note_of_caps(caps_from_json(row["limit"]));
  });
}

void print_tables(const Options& options, const Json& rates) {
  clear_screen(options);
  say("{}: {}, and up to {} images of each. Latencies are means.\n", options.mountpoint,
      counted(rates["hosts"].size(), "host", "hosts"), images_on_a_page);
  print_rows("HOST", rates["hosts"], divide_up(options.rows, 2),
             [](const Json& row) { return row.value("host", ""); });
  print_rows("IMAGE", rates["images"], options.rows, [](const Json& row) {
    return fmt::format("{} on {}{}", row.value("image", ""), row.value("host", ""),
                       note_of_caps(caps_from_json(row["limit"])));
  });
}

Task<Result<int>> watch_all(const Options& options, const check::Reader& reader) {
  FleetRates fleet(reader);
  for (uint64_t round = 0; options.count == 0 || round < options.count; ++round) {
    if (round > 0) co_await reader.runtime().sleep(options.interval);
    CO_ASSIGN(const Json rates, co_await fleet.read(options.rows));
    if (options.json) {
      say("{}", to_line(rates));
    } else {
      print_tables(options, rates);
    }
    if (std::fflush(stdout) != 0) break;
  }
  co_return 0;
}

Result<int> run(const Options& options) {
  if (options.all) return report_on(options.mountpoint, std::bind_front(watch_all, options));
  if (is_device_url(options.mountpoint)) {
    return fail(Code::invalid,
                "only a host knows its rates; give its mountpoint, not a URL, or add --all");
  }
  ASSIGN(MountEntry mount, find_mount(options.mountpoint));
  Names names(mount.mountpoint);
  ASSIGN(Sample before, take_sample(mount.mountpoint));
  for (uint64_t round = 0; options.count == 0 || round < options.count; ++round) {
    std::this_thread::sleep_for(options.interval);
    ASSIGN(Sample after, take_sample(mount.mountpoint));
    std::vector<Json> rows = compare(before, after, names);
    if (options.json) {
      say("{}", to_line({{"open_images", after.images.size()}, {"images", rows}}));
    } else {
      print_table(options, after.images.size(), rows);
    }
    if (std::fflush(stdout) != 0) break;  // the reader of a pipe has seen enough
    before = std::move(after);
  }
  return 0;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("MOUNTPOINT", options->mountpoint, "A mounted volume")->required();
  add_duration_option(app, "--interval", options->interval, "Time between reports (1s)");
  app.add_option("--count", options->count, "Stop after this many reports");
  app.add_option("--rows", options->rows, "How many images the table shows (20)");
  app.add_flag("--all", options->all, "Show all hosts, by what they have published. A URL will do");
  app.add_flag("--json", options->json, "One line of JSON for each report");
  add_examples(app, {"atsfs top /srv/vms", "atsfs top /srv/vms --all",
                     "atsfs top /srv/vms --count 1 --json"});
  return [options] { return run(*options); };
}

const Command command("top", "Show the busiest images of this host or of all, live", define);

}  // namespace
}  // namespace atsfs::cli
