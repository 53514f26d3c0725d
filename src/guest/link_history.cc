#include "guest/link_history.h"

#include <algorithm>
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
    return !too_old || std::ranges::count(*too_old, LinkHash{link.hash}) > 0 ||
           (link.peer != 0 && !is_a_target(link.peer));
  });
  std::ranges::sort(open, std::greater(), [](const ProcessLink& link) {
    return std::tuple(link.peer != 0, link.sent_bytes, link.hash);
  });
  open.erase(std::ranges::unique(open, {}, &ProcessLink::hash).begin(), open.end());
  return open;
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
