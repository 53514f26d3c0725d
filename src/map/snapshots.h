// Takes and removes snapshots, and rolls back to them, on the host that has the writer lease. The
// caller holds a Pass for each file throughout, so that no release can overtake a table's write.
//
// After a failure of the array, a change may or may not have been made.
#pragma once

#include "map/content.h"

namespace atsfs {

// Tells a snapshot from every other that its file has had under that name.
using SnapshotKey = std::pair<Epoch, SnapshotIdentity>;

struct SnapshotOptions {
  SnapshotIdentity identity;                   // 0 draws one for each file
  std::optional<WallTime> taken{};             // if not now
  std::function<std::string(FileId)> name_of;  // for messages
  std::function<Status(FileId)> may_take;      // asked with the table's turn, just before the cut
  // For a repetition: the sum of the roots' counts before the first attempt.
  std::optional<uint32_t> past_requests{};
  // Makes an identity of those random bits, as the file is cut.
  std::function<SnapshotIdentity(FileId, uint64_t)> identify{};
};

// Settles a write of the table that may have landed. A new snapshot is undone. Any other change is
// finished if a reader may have seen it. The caller has the table's turn.
Task<Status> restore_table(JournalledMap& map);

// Returns with the table loaded, and the same on the disk.
Task<Result<Semaphore::Permit>> take_turn_at(Content& file);

// Gives each file a snapshot of one instant, and holds up no request. If that fails for any of
// them, it tries to remove the others'. A group is whole only if all of its `members` are listed.
//
// If the same request has made a whole group already, that stays, or stays deleted. A part of one
// is replaced.
// It may meet a dry pool, and has then cut nothing.
Task<Status> take_snapshots(std::vector<Content*> files, std::string name, RequestId request,
                            SnapshotOptions options = {});
// Removes the snapshot if that request has made it.
Task<Status> undo_snapshot(Content& file, std::string name, RequestId request);

// A clonable snapshot only loses its name, and becomes `closing`. No space comes back here: the
// root's `collection_due` is set.
Task<Status> remove_snapshot(Content& file, std::string name, std::optional<SnapshotKey> only = {});

// From its success on, the last checkpoint has all that the snapshot reads from, for good.
Task<Status> make_clonable(Content& file, std::string name);

// Gives the file that snapshot's content and size, and keeps all snapshots. The file must have been
// touched, and must have no other user.
Task<Status> roll_back(Content& file, std::string name, RequestId request = {},
                       std::optional<SnapshotKey> only = {});

struct StoredTable {
  SnapshotTable table;
  bool are_copies_equal = true;  // and have no pending snapshot
  // The rest is the root's.
  CloneOrigin origin{};
  uint64_t size = 0, write_count = 0;
};

// These need no lease, and may be out of date as soon as they are given.
Task<Result<StoredTable>> read_stored_table(HostSession& session, FileId file);
Task<Result<SnapshotTable>> read_snapshot_table(HostSession& session, FileId file);
// For deleting or replacing the file. A damaged one can always go.
Task<Status> check_loses_no_snapshot(ImageContext& context, FileId file);
Error no_such_snapshot(std::string_view name);
// For a repetition that cannot show that it would be the first to take effect.
Error cut_off_in_doubt();
// With the table's turn.
Status check_room_for_a_snapshot(Content& file, const std::string& name);

}  // namespace atsfs
