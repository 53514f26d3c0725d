#include "check/findings.h"

#include <algorithm>
#include <iterator>

namespace atsfs::check {

std::string_view name_of(Problem problem) {
  constexpr std::string_view names[] = {"overlap",       "marked_free",       "leak",
                                        "out_of_range",  "stranded",          "damaged_record",
                                        "damaged_map",   "damaged_journal",   "mirrors_disagree",
                                        "wrong_counter", "bad_claim",         "bad_name",
                                        "bad_origin",    "unfinished_repair", "degraded_mirror",
                                        "damaged_event"};
  static_assert(std::size(names) == size_t(Problem::damaged_event) + 1);
  return names[size_t(problem)];
}

void Findings::insert(Suspicion suspicion, std::string message) {
  auto& messages = messages_[suspicion.problem];
  messages.emplace(suspicion, std::move(message));
  if (messages.size() > max_of_each_problem) messages.erase(std::prev(messages.end()));
}

void Findings::merge(const Findings& other) {
  for (const auto& [problem, messages] : other.messages_) {
    for (const auto& [suspicion, message] : messages) insert(suspicion, message);
  }
}

void Findings::keep_those_also_in(const Findings& earlier) {
  for (auto& [problem, messages] : messages_) {
    auto before = earlier.messages_.find(problem);
    std::erase_if(messages, [&](const auto& entry) {
      return before == earlier.messages_.end() || !before->second.contains(entry.first);
    });
  }
}

bool Findings::empty() const {
  return std::ranges::all_of(messages_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<Finding> Findings::list() const {
  std::vector<Finding> findings;
  for (const auto& [problem, messages] : messages_) {
    for (const auto& [suspicion, message] : messages) findings.push_back({problem, message});
  }
  return findings;
}

}  // namespace atsfs::check
