// Which of a destination's backups an operator means. A name means what had it at that time.
#pragma once

#include "cli/backup/destination.h"

namespace atsfs::cli::backup {

struct Match {
  const DiskRecord* record;
  const Backup* backup;
  std::string path;  // that its file had, as this host would write it
};

struct Matches {
  enum class Kind { file, directory, vm };

  Kind kind = Kind::file;
  std::string path;            // of the directory
  std::vector<Match> backups;  // the oldest first
};

// `name` is a VM's name or UUID, a disk's identity, or a path. An empty one matches all.
Result<Matches> find_matches(const Listing& listing, const std::string& name);
// One for each file. `at` is a time, an age or a backup's name; an empty one means the newest.
Result<std::vector<Match>> choose(const Matches& matches, const std::string& at);

}  // namespace atsfs::cli::backup
