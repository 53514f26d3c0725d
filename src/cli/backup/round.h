// One host's share of a job's round. It returns once every file has been backed up or has failed,
// whichever host did it, so it takes over what a dead host had begun.
#pragma once

#include "cli/backup/crew.h"
#include "cli/backup/jobs.h"

namespace atsfs::cli::backup {

struct RoundReport {
  uint64_t done = 0, frozen = 0, unfrozen = 0;  // files. The last were being written
  uint64_t done_here = 0;
  std::vector<Failure> failures;
  std::vector<std::string> warnings;
};

// `job` has the round in question. A later one that begins meanwhile is served too.
Result<RoundReport> work_on_round(const std::shared_ptr<const SourceVolume>& volume,
                                  const JobBoard& board, const Job& job, Meter& meter);

}  // namespace atsfs::cli::backup
