// Brings chosen backups back as files. A new file gets its name only when it is whole, and one that
// is overwritten changes in one step.
#pragma once

#include "cli/backup/choice.h"
#include "cli/backup/crew.h"

namespace atsfs::cli::backup {

struct Restoration {
  Match match;
  fs::path target;
  bool is_done = false;  // by an earlier command that was cut off
  Status readiness{};    // a failure keeps only this one from being restored
};

struct RestoreRules {
  bool may_overwrite = false;
  bool has_own_names = true;  // the targets are where the files were
  bool ignores_backing_files = false;
  bool may_skip_overlays = false;  // whose backing files have changed
};

// Adds the backing files that are missing, where a backup has them as they were.
void add_backing_files(std::vector<Restoration>& all, const Listing& listing);
// Changes nothing. It fails unless all of them may be made.
Status check_restorations(std::vector<Restoration>& all, RestoreRules rules);
// One outcome for each.
std::vector<Status> restore_all(const std::vector<Restoration>& all, RestoreRules rules,
                                std::vector<Destination>& destinations, Meter& meter);

}  // namespace atsfs::cli::backup
