// A daemon of 3b9bbe59 saved nothing of a snapshot's opening. So each later one looks for processes
// that have more descriptors of an older daemon's snapshot than holds, and gives each of those one.
// A daemon that cannot see every process holds each such snapshot until the kernel forgets it.
#pragma once

#include "fuse/snapshot_files.h"
#include "fuse/snapshot_holds.h"
#include "machine/open_inodes.h"

namespace atsfs::fuse {

class AdoptedOpenings {
 public:
  // `device_number` is the mount's, as in MountEntry.
  AdoptedOpenings(Runtime& runtime, KeptRecords& kept, const SnapshotNodes& nodes,
                  SnapshotHolds& holds, const std::string& device_number);

  // Adds and drops such holds. Returns whether to call it again soon.
  Task<bool> tend();

 private:
  using Openings = std::map<uint64_t, SnapshotHolds::Saved>;

  Openings openings() const;
  Task<bool> tend(FoundProcess& found);  // these two likewise
  Task<bool> hold_all();

  Runtime& runtime_;
  KeptRecords& kept_;
  const SnapshotNodes& nodes_;
  SnapshotHolds& holds_;
  const dev_t device_;
  bool is_blind_ = false;
  std::vector<SnapshotId> inherited_;
  std::optional<std::vector<FoundProcess>> to_search_;
};

}  // namespace atsfs::fuse
