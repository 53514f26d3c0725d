// A daemon of 3b9bbe59 saved nothing of a snapshot's opening. So each later one looks for QEMUs
// that have more descriptors of an inherited snapshot than holds, and gives each of those one.
#pragma once

#include "fuse/snapshot_holds.h"
#include "machine/open_inodes.h"

namespace atsfs::fuse {

class AdoptedOpenings {
 public:
  // `device_number` is the mount's, as in MountEntry.
  AdoptedOpenings(Runtime& runtime, KeptRecords& kept, SnapshotHolds& holds,
                  const std::string& device_number);

  // Adds and drops such holds. Returns whether to call it again soon.
  Task<bool> tend();

 private:
  using Openings = std::map<uint64_t, SnapshotHolds::Saved>;

  Openings openings() const;
  Task<bool> tend(FoundQemu& qemu);  // likewise

  Runtime& runtime_;
  KeptRecords& kept_;
  SnapshotHolds& holds_;
  const dev_t device_;
  std::vector<SnapshotId> inherited_;
  std::optional<std::vector<FoundQemu>> to_search_;
};

}  // namespace atsfs::fuse
