#include "tests/simulation/checkers/name_history.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace atsfs::sim {

Assignment& NameHistory::begin(const Place& place, Assignment assignment) {
  return assignments_[place].emplace_back(std::move(assignment));
}

void NameHistory::collect(const Place& place, Interval question,
                          std::set<const Assignment*>& followed, std::set<Value>& values) const {
  auto found = assignments_.find(place);
  if (found == assignments_.end()) return void(values.insert(absent));

  const Assignment* owed = nullptr;
  for (const Assignment& assignment : found->second) {
    if (assignment.succeeded && assignment.when.ended < question.began) owed = &assignment;
  }
  if (!owed) values.insert(absent);
  for (const Assignment& assignment : found->second) {
    if (assignment.refused || assignment.when.began > question.ended) continue;
    if (owed && assignment.when.ended < owed->when.began) continue;
    if (!assignment.moved_from) {
      values.insert(assignment.value);
    } else if (followed.insert(&assignment).second) {
      std::set<Value> moved;
      collect(*assignment.moved_from, assignment.when, followed, moved);
      moved.erase(absent);
      values.merge(moved);
    }
  }
}

std::set<Value> NameHistory::possible(const Place& place, Interval question) const {
  std::set<const Assignment*> followed;
  std::set<Value> values;
  collect(place, question, followed, values);
  return values;
}

void NameHistory::check_value(const Place& place, Interval question, Value answer) const {
  std::set<Value> values = possible(place, question);
  bool explained = values.contains(answer) || (answer != absent && values.contains(some_new_file));
  require(explained, "P10", "'{}' of {:x} was found to be {:x}, but must be one of {:x}",
          place.name, place.owner.inode_number(), answer, fmt::join(values, " "));
}

void NameHistory::check_present(const Place& place, Interval question) const {
  require(possible(place, question) != std::set{absent}, "P10",
          "'{}' of {:x} was said to exist, but cannot", place.name, place.owner.inode_number());
}

void NameHistory::check_listing(FileId directory, Interval question,
                                const std::vector<DirectoryEntry>& entries) const {
  std::map<std::string, Value> answers;
  for (auto next = assignments_.lower_bound({directory, ""});
       next != assignments_.end() && next->first.owner == directory; ++next) {
    if (!next->first.name.starts_with('/')) answers[next->first.name] = absent;
  }
  for (const DirectoryEntry& entry : entries) {
    require(std::exchange(answers[entry.name], entry.id.inode_number()) == absent, "P10",
            "'{}' was listed twice", entry.name);
  }
  for (const auto& [name, answer] : answers) check_value({directory, name}, question, answer);
}

std::set<Value> NameHistory::files_that_must_exist() const {
  std::set<Value> files, removable{absent, some_new_file};
  for (const auto& [place, assignments] : assignments_) {
    if (place.name.starts_with('/')) continue;
    for (const Assignment& assignment : assignments) {
      if (assignment.succeeded) files.insert(assignment.value);
      if (!assignment.removes || assignment.refused) continue;
      // What the assignment itself brings is not what it removes.
      std::set<const Assignment*> followed{&assignment};
      collect(place, assignment.when, followed, removable);
    }
  }
  std::erase_if(files, [&](Value file) { return removable.contains(file); });
  return files;
}

}  // namespace atsfs::sim
