// Names and attributes, each a register that any host may set (P10, and atomic renames).
//
// An answer may come from any assignment that began before the question ended, unless one that
// succeeded lies wholly between the two. An assignment with an unknown outcome may take effect at
// any later time, because a takeover may finish it.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/files.h"
#include "tests/simulation/checkers/verdict.h"

namespace atsfs::sim {

struct Place {
  FileId owner;
  std::string name;

  auto operator<=>(const Place&) const = default;
};

using Value = uint64_t;  // a file's inode number, or an attribute's stamp
inline constexpr Value absent = 0;
inline constexpr Value some_new_file = UINT64_MAX;  // of a create that has not named its file

struct Assignment {
  Value value = absent;
  std::optional<Place> moved_from;  // a rename: the value is whatever was there
  bool removes = false;             // what was here before may be gone for good
  Interval when;
  bool succeeded = false;
  bool refused = false;
};

class NameHistory {
 public:
  Assignment& begin(const Place& place, Assignment assignment);

  void check_value(const Place& place, Interval question, Value answer) const;
  void check_present(const Place& place, Interval question) const;
  void check_listing(FileId directory, Interval question,
                     const std::vector<DirectoryEntry>& entries) const;
  // Files that were given a name, and that no request can have removed.
  std::set<Value> files_that_must_exist() const;

 private:
  void collect(const Place& place, Interval question, std::set<const Assignment*>& followed,
               std::set<Value>& values) const;
  std::set<Value> possible(const Place& place, Interval question) const;

  std::map<Place, std::deque<Assignment>> assignments_;
};

// Attributes share the history with names, under names that no file can have.
inline Place attribute_place(FileId file, std::string_view name) {
  return {file, "/" + std::string(name)};
}

}  // namespace atsfs::sim
