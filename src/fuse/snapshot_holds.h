// Keeps a snapshot from being deleted while it may be a backing file: from a guest's open, or from
// anybody's lock as QEMU's reader, until that description is closed.
//
// A hold is a shared lock of the snapshot's byte in its image's lock record. It passes to the next
// daemon like any lock. It outlasts a fence until tend() has entered it again: see
// lease/lasting_holds.h.
#pragma once

#include <map>

#include "guest/host.h"
#include "image/snapshot_id.h"
#include "locks/file_locks.h"
#include "restart/kept_records.h"

namespace atsfs::fuse {

class SnapshotHolds {
 public:
  struct Saved {
    SnapshotId snapshot;
    uint32_t user = 0;
    Incarnation life;  // that has it in the record, if any
    Lineage lineage;
    Process guest;  // that has opened it, if any
  };

  SnapshotHolds(Host& host, KeptRecords& kept);
  void list_inherited_files(std::vector<InheritedFile>& inherited_files) const;

  // The caller must see afterwards that the snapshot is still there. Code::busy while it is being
  // deleted, and Code::too_large if there is no room. Only drop() ends the attempts.
  Task<Status> add(uint64_t opening, SnapshotId snapshot, uint32_t user);
  bool has(uint64_t opening) const { return by_opening_.contains(opening); }
  Task<> drop(uint64_t opening);
  Task<> tend();
  // For a resume, since a hold can have ended while this host was away.
  void note_guest(uint64_t opening, Process guest);
  Task<Status> require_snapshots_of(Process guest);
  // At a fence, and at the end.
  void leave_the_volume();

 private:
  struct Hold {
    std::map<uint64_t, uint32_t> users;  // by opening
    std::shared_ptr<ByteLocks> table;
    std::shared_ptr<Volume> volume;  // these two while it is in the record
    std::shared_ptr<FileLocks> locks;
  };

  Hold& note(uint64_t opening, SnapshotId snapshot, uint32_t user);
  void keep(SnapshotId snapshot, const Hold& hold, uint64_t opening);
  Task<Status> enter(SnapshotId snapshot);

  Host& host_;
  KeptRecords& kept_;
  std::map<SnapshotId, Hold> holds_;
  std::map<uint64_t, SnapshotId> by_opening_;
  std::map<uint64_t, Process> guests_;  // by opening
  std::map<uint32_t, size_t> counts_;   // by user
};

}  // namespace atsfs::fuse
