// What a daemon does before it registers under a given initiator name. Another machine may have
// that name, or may have had it and left writes on their way, which our key would let in.
// iscsi/name_lock.h has the same rule for the programs of one machine.
//
// Invariant: until the name is known to be free, no login has an ISID that a host may have, and
// nothing is registered where that could admit a host's writes or replace its key.
#pragma once

#include "device/logins.h"

namespace atsfs {

// Code::exists if a mounted host has the name. Otherwise it ends its former owners' sessions.
Task<Status> take_over_name(EventLoop& loop, const OpenOptions& options, NameLock& lock);

// Whether a host's key is registered under the name, and may be another machine's. The ISIDs to
// which this machine's seats are bound would then be that host's.
Task<Result<bool>> may_be_anothers_name(EventLoop& loop, const OpenOptions& options,
                                        const NameLock& lock);

// The hosts' keys that an answer to READ FULL STATUS lists under `name` or its NAME:pathN. Nothing
// if the answer is cut short or malformed.
std::optional<std::set<Key>> keys_under_name(std::span<const uint8_t> full_status,
                                             const std::string& name);

}  // namespace atsfs
