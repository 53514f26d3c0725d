// Which backups of a disk stay. It counts backups and not their age, so a disk whose backups have
// stopped loses none.
#pragma once

#include <map>
#include <set>
#include <span>

#include "cli/backup/record.h"

namespace atsfs::cli::backup {

class KeepRule {
 public:
  // Like "7d,4w", or "all". A bare number is so many of the newest.
  static Result<KeepRule> parse(std::string_view text);

  // Nothing if it keeps all.
  std::optional<size_t> most_kept() const;
  // By identity. The newest that is whole and sound is always among them, and so is the newest.
  // Within a period, a backup of `job` comes before a newer one of another job.
  std::set<uint64_t> choose(std::span<const Backup> backups, std::string_view job) const;

 private:
  void choose_among(const std::vector<const Backup*>& newest_first, std::string_view job,
                    std::set<uint64_t>& kept) const;

  std::map<char, uint32_t> counts_;  // by unit
};

// Of every job that brings a disk to one destination, by its id. An empty rule keeps all.
using Rules = std::map<std::string, std::string>;

// Each job's rule chooses among its own backups, and those of jobs that no longer have the disk.
// Such a job's last rule goes on choosing among all, for as long as it keeps one of that job's.
// Returns whether any has gone from the record.
Result<bool> drop_expired(DiskRecord& record, const Rules& rules);

}  // namespace atsfs::cli::backup
