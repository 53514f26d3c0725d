// Step 3 of a takeover: applying a dead host's journal to the maps and regions that it still held.
//
// The victim is drained and we are its named recoverer, so nobody else writes to what it holds.
// Anything that it had released is skipped, however many records name it. A replay that is cut
// short at any point can be run again from the start.
//
// It succeeds only if every other record is in its map. A lease, a region or a map page that is
// proved to be destroyed does not stop it, and is left to the mender or a repair. Any other damage
// may be a misread. So it fails, and the takeover is tried again.
#pragma once

#include "cluster/takeover.h"

namespace atsfs {

Task<Result<Replayed>> replay_journal(HostSession& session, Incarnation victim, Sequence tail,
                                      Sequence lone_end, JournalScan::Replays replays);

}  // namespace atsfs
