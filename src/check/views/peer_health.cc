#include "check/views/peer_health.h"

#include <cstring>

namespace atsfs::check {
namespace {

constexpr size_t most_named = 8;

// One warning for all hosts with the same trouble, since a failed switch affects them all.
void warn_of_all(std::vector<Warning>& out, Warning warning,
                 const std::vector<std::string>& items) {
  if (items.empty()) return;
  const auto named = std::span(items).first(std::min(items.size(), most_named));
  warning.message += fmt::format(": {}", fmt::join(named, ", "));
  if (named.size() < items.size())
    warning.message += fmt::format(", and {} more", items.size() - named.size());
  out.push_back(std::move(warning));
}

bool is_older(const SlotRecord& slot, const SlotRecord& other) {
  auto number = [](const SlotRecord& any) { return any.version.substr(0, any.version.find('+')); };
  if (slot.known_features == other.known_features)
    return strverscmp(number(slot).c_str(), number(other).c_str()) < 0;
  return !(slot.known_features - other.known_features);
}

}  // namespace

Task<Status> warn_of_peers(const Reader& reader, const std::vector<HostView>& hosts,
                           std::string local_host, std::vector<Warning>& out) {
  auto is_up = [](const HostView& host) { return host.slot.state == SlotState::live; };
  std::vector<std::string> paths, stopped, waiting, slow, older;
  for (const HostView& host : hosts) {
    const std::string& name = host.slot.name;
    auto is_newer = [&](const HostView& other) {
      return is_up(other) && is_older(host.slot, other.slot);
    };
    if (is_up(host) && std::ranges::any_of(hosts, is_newer))
      older.push_back(fmt::format("{} ({})", name, host.slot.version));

    const StatusPage& page = host.page;
    if (page.paths_down > 0 && name != local_host)
      paths.push_back(fmt::format("{} on {}", page.paths_down, name));
    if (page.stopped_guests > 0 && name != local_host)
      stopped.push_back(fmt::format("{} on {}", page.stopped_guests, name));
    if (page.slow_array_milliseconds > 0)
      slow.push_back(fmt::format("{} ms on {}", page.slow_array_milliseconds, name));
    const auto longest = std::ranges::max_element(page.images, {}, &ImageStatus::waited_seconds);
    if (page.waiting_images == 0 || longest == page.images.end()) continue;
    std::string path;
    if (waiting.size() < most_named) {
      CO_ASSIGN(path, co_await path_of(reader, longest->file.index));
    }
    const int others = page.waiting_images - 1;
    waiting.push_back(fmt::format("{} for {} s{} on {}", path, longest->waited_seconds,
                                  others > 0 ? fmt::format(" and {} more", others) : "", name));
  }
  warn_of_all(out,
              {Health::critical, "guests_stopped", "guests cannot use this volume",
               "run 'atsfs resume' on that host, and end those that it does not resume"},
              stopped);
  warn_of_all(
      out,
      {Health::warning, "guests_wait", "requests are waiting, or have failed and paused a guest",
       "free some space if the volume or the array is full, or raise a quota that 'atsfs du' "
       "shows to be used up; else read that host's log. Then resume each guest that is paused"},
      waiting);
  warn_of_all(out,
              {Health::warning, "path_down", "paths to the LUN are down",
               "'atsfs status' on that host names them; check the network and the array's port"},
              paths);
  warn_of_all(out,
              {Health::warning, "array_slow", "the array is slow to answer small commands",
               "'atsfs why IMAGE' names a slow path or the busiest images; else check the array"},
              slow);
  warn_of_all(out,
              {Health::warning, "older_version", "some hosts have an older atsfs than others",
               "install the same version there, and run 'atsfs restart'"},
              older);
  co_return ok();
}

}  // namespace atsfs::check
