// Which snapshot of which file.
#pragma once

#include "layout/snapshot_table.h"

namespace atsfs {

// A snapshot that is deleted and made again under its name has another.
struct SnapshotId {
  FileId file;
  Epoch epoch;
  SnapshotIdentity identity;

  static SnapshotId of(FileId file, const SnapshotRow& row) {
    return {file, row.epoch, row.identity};
  }
  auto operator<=>(const SnapshotId&) const = default;
  // For stat(2). No file has it.
  uint64_t inode_number() const;
  static bool is_inode_number(uint64_t number);
};

}  // namespace atsfs
