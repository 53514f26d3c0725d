// Only a session with a key can remove one, and a default initiator name is new at each boot. So
// after a power cut of all hosts, their keys could fill the LUN for good. A host that finds no room
// logs in as one of its last boot's sessions, and takes that one's key away.
//
// Invariants:
// - It registers nothing, so it lets no write in. A takeover resets the LUN for a missing key.
// - The key of a live machine with the same host name stays, since that takes its session back.
// - The lowest key stays, so the reservation does, however many hosts do this at once.
#pragma once

#include "device/open.h"

namespace atsfs {

// False if no key was removed.
Task<bool> remove_a_key_of_the_last_boot(EventLoop& loop, const OpenOptions& host);

}  // namespace atsfs
