// A file's table of snapshots in memory, and what follows from it: which epoch new versions take,
// what the image sees, and which versions it may change. It is a part of BlockMap.
//
// Invariants:
// - A snapshot counts as a viewer from its cut on. It stops counting only when a table without it
//   is in both copies, and reuse_count has risen after that.
// - A write that fails may have landed. So the viewers of both tables count until one succeeds. If
//   it was for a rollback, the image can be neither read nor changed till then.
// - Workers read only is_loaded(), viewers() and is_private(). The core holds the lock to change
// those.
#pragma once

#include "base/semaphore.h"
#include "layout/sight.h"
#include "map/leaves.h"

namespace atsfs {

class Epochs {
 public:
  Epochs(MapCommons& commons, const RootPage& root);

  bool is_loaded() const { return state_ == State::loaded; }
  // All that follows needs this. A file with no table has an empty one.
  Task<Status> load(Lane lane = Lane::metadata);

  const SnapshotTable& table() const { return table_; }
  const Viewers& viewers() const { return viewers_; }
  const Sight& images_sight() const { return viewers_.image.value(); }
  Epoch current() const;
  // For an epoch that the image sees.
  bool is_private(Epoch epoch) const { return epoch >= first_private_; }

  // The rest is for the holder of the lease, who needs a Pass, and this turn.
  auto take_turn() { return turn_.acquire(); }
  // Returns the epoch that has ended. It has a viewer until end_cut(), and nothing is private.
  Epoch cut();
  void end_cut();
  bool is_cut() const { return cut_.has_value(); }
  // See draft.h. Meanwhile this host's changes go to that epoch, which table() hides from the
  // image.
  void set_draft(std::optional<Epoch> epoch);
  bool has_a_draft() const { return draft_.has_value(); }
  // From before a draft asks for the turn, until it has ended.
  void expect_a_draft(bool is_expected) { expected_drafts_ += is_expected ? 1 : -1; }
  bool expects_a_draft() const { return expected_drafts_ > 0 || has_a_draft(); }
  // For a table that has just been read or written: see SnapshotTable::decide_by().
  void decide();
  // The table on the disk still depends on the root's size. It is not settled then.
  bool awaits_the_root() const { return awaits_the_root_; }
  Task<Status> outdate_views();
  // Until the next call, the snapshot of that epoch counts as clonable.
  void pin(std::optional<Epoch> epoch);
  void heed_origin();  // see JournalledMap
  // Writes both copies and raises reuse_count. Only then does table() change.
  Task<Status> write(SnapshotTable next);
  // False if the disk's copies may differ from table(). A holder that finds it so must write
  // table() or in_doubt() again before it changes anything.
  bool is_settled() const { return is_settled_; }
  const std::optional<SnapshotTable>& in_doubt() const { return in_doubt_; }
  // What a reader on another host would find now.
  Task<Result<SnapshotTable>> read_again();
  // For a file that has index blocks and no table: writes the empty one, which nobody reads yet.
  Task<Status> write_first_table() { return write_copies(table_); }

 private:
  enum class State { absent, loading, loaded, sight_in_doubt };

  Task<Status> read_table(Lane lane);
  Task<Status> write_copies(const SnapshotTable& table);
  void review(State state);

  MapCommons& commons_;
  const RootPage& root_;
  State state_ = State::absent;
  SnapshotTable table_;
  StoredAs stored_;
  bool is_settled_ = true, awaits_the_root_ = false;
  std::optional<SnapshotTable> in_doubt_;  // what a failed write may have left
  std::optional<Sector> damaged_copy_;     // as it was read, until the next write
  std::optional<Epoch> cut_, pinned_, draft_;
  int expected_drafts_ = 0;
  bool has_origin_ = root_.has_origin();
  Epoch after_last_cut_;
  Viewers viewers_;
  Epoch first_private_;
  Semaphore turn_;
};

}  // namespace atsfs
