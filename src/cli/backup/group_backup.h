// Backs up one Group, whose disks the caller has claimed. A cut at any step leaves every earlier
// backup whole, and at worst a snapshot that the next time removes.
#pragma once

#include "cli/backup/jobs.h"
#include "cli/backup/vms.h"

namespace atsfs::cli::backup {

struct OpenDisk {
  SourceFile source;
  FileDescriptor file;
  std::string identity;
};

struct GroupOrder {
  const Job& job;
  const SourceVolume& volume;  // the job's
  const Grouping& grouping;
  const Group& group;
  const std::vector<OpenDisk>& disks;
  Rules rules;
  bool is_written = false;  // some host holds one of them
  bool can_wait = false;    // for a migration to end
  std::function<void(size_t)> count_bytes;
};

struct GroupResult {
  int64_t time = 0;
  std::string consistency;
  std::vector<std::string> warnings;
};

// Code::stale if the group is no longer as it was surveyed.
Result<GroupResult> back_up_group(const GroupOrder& order, Destination& destination);

// Whether one command cannot snapshot them all.
bool needs_to_be_still(const Group& group);

}  // namespace atsfs::cli::backup
