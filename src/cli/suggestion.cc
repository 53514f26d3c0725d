#include "cli/suggestion.h"

#include <algorithm>
#include <numeric>

namespace atsfs::cli {
namespace {

size_t edit_distance(const std::string& from, const std::string& to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t at = 1; at < row.size(); ++at) {
      const size_t replaced = diagonal + (letter != to[at - 1]);
      diagonal = row[at];
      row[at] = std::min({replaced, row[at] + 1, row[at - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

std::optional<std::string> suggest(const std::string& typed,
                                   const std::vector<std::string>& words) {
  auto distance = [&](const std::string& word) {
    return typed.size() > 2 && word.starts_with(typed) ? 0 : edit_distance(typed, word);
  };
  const auto nearest = std::ranges::min_element(words, {}, distance);
  const size_t most = typed.size() > 3 ? 2 : 1;
  if (nearest == words.end() || distance(*nearest) > most) return std::nullopt;
  return *nearest;
}

}  // namespace atsfs::cli
