// What a daemon does before it registers under a given initiator name. Another machine may have
// that name, or may have had it and left writes on their way, which our key would let in.
// iscsi/name_lock.h has the same rule for the programs of one machine.
//
// The rule: it registers only once it has shown, of each life that may have had the name, that no
// command can still arrive. Otherwise it is refused, unless the operator vouches. These show it:
//
// | Of which life                     | What shows it                                             |
// |-----------------------------------|-----------------------------------------------------------|
// | every one                         | This machine's key has stood ever since it last showed it |
// | one that unmounted                | It left no copy of its slot among the former hosts        |
// | one whose record has another name | That record. An heir that has shown all this clears it    |
// | one whose record has this name    | A login at each of its ports, or this machine's bindings  |
// |                                   | there if they have its key                                |
// | one with no record, or a lost one | This machine had the name after it: daemon/name_history.h |
// | one that no record would show     | That, or the array's keys do not go by name               |
//
// No host name and no clock shows anything.
//
// Invariant: until the name is known to be free, no login has an ISID that a host may have, and
// nothing is registered where that could admit a host's writes or replace its key.
#pragma once

#include "device/logins.h"

namespace atsfs {

// Code::exists if a mounted host has the name, and Code::not_ready for any other refusal.
Task<Status> take_over_name(EventLoop& loop, const OpenOptions& options, NameLock& lock);

// A seat whose address now leads to another portal group cannot have its last session ended. It is
// freed all the same if the array is shown not to admit that session under a key of the new port.
Task<> free_renumbered_seats(EventLoop& loop, const OpenOptions& options, NameLock& lock);

// Whether a host's key is registered under the name, and may be another machine's. The ISIDs to
// which this machine's seats are bound would then be that host's. It fails if the array does not
// tell, since only those ISIDs end this machine's old sessions.
Task<Result<bool>> may_be_anothers_name(EventLoop& loop, const OpenOptions& options,
                                        const NameLock& lock);

// The hosts' keys that an answer to READ FULL STATUS lists under `name` or its NAME:pathN. Nothing
// if the answer is cut short or malformed.
std::optional<std::set<Key>> keys_under_name(std::span<const uint8_t> full_status,
                                             const std::string& name);

}  // namespace atsfs
