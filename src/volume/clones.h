// Makes a clone, from any host. Only a snapshot's first clone needs the holder of its image.
//
// A deletion of the snapshot closes its row and then looks for lease records that name it. A clone
// names it in its lease record and then looks at the row. So one of the two sees the other:
// see spec/clone.pml. Until it has its name the clone is an orphan, so a crash leaves nothing.
#pragma once

#include "claim/commit_note.h"
#include "volume/snapshots.h"

namespace atsfs {

class Handle;

inline constexpr uint64_t blocks_of_a_new_clone = 2;  // its index

struct CloneOrder {
  FileId image;
  std::string snapshot;
  FileId directory;
  std::string name;
  Ownership ownership;
  CommitNote* note = nullptr;  // of its name
  std::optional<WallTime> modified{};
  std::optional<SnapshotId> meant{};  // and no later snapshot of that name
};

// For Snapshots::clone().
Task<Result<FileId>> make_clone(Snapshots& snapshots, Directories& directories, CloneOrder order);
// Makes a clone of an empty file that has never had a name, and that a program has open on this
// host. It gives it no name. A call may be repeated until that program writes to the file.
Task<Status> clone_into(Snapshots& snapshots, Handle& unnamed, SnapshotId snapshot,
                        std::string its_name);

}  // namespace atsfs
