#include "guest/link_history.h"

#include <algorithm>
#include <set>
#include <sstream>

namespace atsfs {
namespace {

std::string text_of(const std::vector<LinkHash>& links) {
  std::string text = std::to_string(links.size());
  for (const LinkHash link : links) text += fmt::format(" {}", link.value);
  return text;
}

std::optional<std::vector<LinkHash>> read_links(std::istream& text) {
  std::vector<LinkHash> links;
  size_t count = 0;
  text >> count;
  for (LinkHash link; links.size() < count && text >> link.value;) links.push_back(link);
  return text ? std::optional(links) : std::nullopt;
}

}  // namespace

bool LinkHistory::note(std::span<const ProcessLink> open) {
  const size_t known = had.size();
  std::vector<LinkHash> hashes;
  for (const ProcessLink& link : open) hashes.push_back({link.hash});
  for (const LinkHash hash : hashes) {
    if (std::ranges::count(had, hash) == 0) had.push_back(hash);
  }
  const bool has_news = had.size() > known;
  const size_t most = open.size() + max_closed_links;
  if (had.size() > most) had.erase(had.begin(), had.end() - ptrdiff_t(most));
  if (!too_old) too_old = std::move(hashes);
  return has_news;
}

std::vector<ProcessLink> LinkHistory::publishable(
    std::vector<ProcessLink> open, const std::function<bool(pid_t)>& is_a_target) const {
  std::erase_if(open, [&](const ProcessLink& link) {
    return !too_old || std::ranges::count(*too_old, LinkHash{link.hash}) > 0;
  });
  std::set<pid_t> targets;
  for (const ProcessLink& link : open) {
    if (link.peer != 0 && is_a_target(link.peer)) targets.insert(link.peer);
  }
  std::ranges::sort(open, std::greater(), [&](const ProcessLink& link) {
    return std::tuple(targets.contains(link.peer), link.sent_bytes, link.hash);
  });
  open.erase(std::ranges::unique(open, {}, &ProcessLink::hash).begin(), open.end());
  return open;
}

// The busiest of many channels keep changing places, and each change would cost a command. A link
// that has closed may have been the migration's, so the next to open does not push it out.
bool choose_links(std::vector<LinkHash>& chosen, std::span<const ProcessLink> open) {
  const std::vector<LinkHash> before = chosen;
  auto is_chosen = [&](const ProcessLink& link) {
    return std::ranges::count(before, LinkHash{link.hash}) > 0;
  };
  const auto best_chosen = std::ranges::find_if(open, is_chosen);
  const bool is_good_enough =
      best_chosen == open.begin() || (best_chosen != open.end() && open.front().peer == 0 &&
                                      best_chosen->sent_bytes > open.front().sent_bytes / 2);
  if (!is_good_enough) chosen.insert(chosen.begin(), {open.front().hash});
  if (chosen.size() == 1 && open.size() > 1)
    chosen.push_back({open[chosen.front().value == open.front().hash ? 1 : 0].hash});
  chosen.resize(std::min(chosen.size(), std::tuple_size_v<decltype(LeaseRecord::links)>));
  return chosen != before;
}

std::string to_string(const LinkHistory& history) {
  return fmt::format("{:d} {} {}", history.has_arrived, text_of(history.had),
                     history.too_old ? text_of(*history.too_old) : "");
}

LinkHistory parse_link_history(const std::string& text) {
  std::istringstream words(text);
  LinkHistory history;
  words >> history.has_arrived;
  history.had = read_links(words).value_or(std::vector<LinkHash>());
  history.too_old = read_links(words);
  return history;
}

}  // namespace atsfs
