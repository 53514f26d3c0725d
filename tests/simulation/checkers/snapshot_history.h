// The command that took one snapshot of one or more files, and what follows from its answer (P11).
#pragma once

#include <map>

#include "base/files.h"
#include "tests/simulation/checkers/content_history.h"

namespace atsfs::sim {

struct SnapshotHistory {
  enum class Outcome { unknown, made, not_made };

  std::string name;
  Interval when;  // it has no end while the snapshot may yet be made
  Outcome outcome = Outcome::unknown;
  std::map<FileId, Interval> removals;  // from the first that began to the first that succeeded

  // A look at the file's table found the snapshot, or did not.
  void check_listing(FileId file, Interval look, bool is_listed) const;
};

// When the latest write that these bytes show began, or `earliest`. A snapshot that holds them was
// cut after that, on every file of its group.
Moment earliest_cut(const ContentHistory& content, uint64_t offset, std::span<const uint8_t> bytes,
                    Moment earliest, Moment answered);

}  // namespace atsfs::sim
