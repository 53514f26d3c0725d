// Takes and removes snapshots, and rolls back to them, on the host that has the writer lease. The
// caller holds a Pass for each file throughout, so that no release can overtake a table's write.
//
// After a failure of the array, a change may or may not have been made.
#pragma once

#include "map/content.h"

namespace atsfs {

// Gives each file a snapshot of one instant, and holds up no request. If that fails for any of
// them, it tries to remove the others'. A group is whole only if all of its `members` are listed.
Task<Status> take_snapshots(std::vector<Content*> files, std::string name, RequestId request);

// A clonable snapshot only loses its name, and becomes `closing`. No space comes back here: the
// root's `collection_due` is set.
Task<Status> remove_snapshot(Content& file, std::string name);

// Gives the file that snapshot's content and size, and keeps all snapshots. The file must have been
// touched, and must have no other user.
Task<Status> roll_back(Content& file, std::string name);

}  // namespace atsfs
