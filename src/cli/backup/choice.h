// Which of a destination's backups an operator means. A name means what had it at that time.
#pragma once

#include "cli/backup/destination.h"

namespace atsfs::cli::backup {

struct Match {
  const DiskRecord* record;
  const Backup* backup;
  std::string path;  // that its file had, as this host would write it
  int64_t rank = 0;  // its time, or just after that of the one before it
};

struct Matches {
  enum class Kind { file, directory, vm };

  Kind kind = Kind::file;
  std::string path;            // of the directory
  std::vector<Match> backups;  // the oldest first
};

// `name` is a VM's name or UUID, a disk's identity, or a path. An empty one matches all. `at` is a
// time, an age or a backup's name, and leaves out the others; an empty one leaves out none.
Result<Matches> find_matches(const Listing& listing, const std::string& name,
                             const std::string& at);
// The newest for each file, even if that is damaged: an older one must be asked for.
Result<std::vector<Match>> choose(const Matches& matches);
Status check_is_sound(const Match& match);

}  // namespace atsfs::cli::backup
