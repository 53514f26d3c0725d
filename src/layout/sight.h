// Who sees which epochs of a file. Pure functions of its table of snapshots.
//
// An epoch's parent is the one before it, unless a branch says otherwise. A snapshot sees its epoch
// and that epoch's ancestors. The image sees those of the table's epoch, and also every later one,
// so raising the epoch needs no record.
#pragma once

#include <optional>

#include "layout/snapshot_table.h"

namespace atsfs {

class Sight {
 public:
  static Sight of(const SnapshotTable& table, Epoch epoch);
  static Sight of_image(const SnapshotTable& table) { return of(table, last_epoch); }

  bool operator==(const Sight&) const = default;
  bool has(Epoch epoch) const { return has_any(epoch, epoch); }
  bool has_any(Epoch first, Epoch last) const;
  // There always is one, since everybody sees epoch 0.
  Epoch newest_shared_with(const Sight& other) const;

 private:
  struct Run {
    Epoch first, last;

    bool operator==(const Run&) const = default;
  };

  std::vector<Run> runs_;  // newest first
};

struct Viewer {
  Sight sight;
  // Clones may be reading it, with leaves of any age. So no version that it reads from may change.
  bool is_pinned = false;
};

// All who may read a file. While a change of the table is under way or in doubt, its writer adds
// those of the other table to `others`.
struct Viewers {
  std::optional<Sight> image;  // none once the file has been deleted
  std::vector<Viewer> others;
  bool has_origin = false;

  static Viewers of(const SnapshotTable& table, bool has_origin);
  // Of the epochs that the image sees, it alone sees those from this one on. Only their versions
  // may be changed. A clone's epoch 0 is never among them, since it is kept for the origin's data.
  Epoch first_private_epoch() const;
};

// Removes the branches that nobody sees. That is safe at any time.
void drop_dead_branches(SnapshotTable& table);
// Also removes each branch whose skipped epochs nobody sees. Those then come into sight, so the
// collector must have made a whole pass under this table, and that must have been checkpointed.
void close_gaps(SnapshotTable& table);

}  // namespace atsfs
