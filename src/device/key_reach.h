// Tests whether an array's keys go by initiator name. It changes nothing.
#pragma once

#include "device/open.h"

namespace atsfs {

// A Device that was opened with `observer` has its key, and `earlier_keys` were listed before it
// got that. This logs in under the same names with other ISIDs, and tries to read.
Task<Result<KeyReach>> find_key_reach(EventLoop* loop, OpenOptions observer,
                                      std::set<uint64_t> earlier_keys);

// Whether the array may keep one registration for all sessions of a name, at every portal. It asks
// if `key`, which was registered under the names of `options`, is a session's with another ISID
// too. LIO and its kin say no, although they admit that session at the same port.
Task<bool> may_be_the_whole_names(EventLoop* loop, OpenOptions options, Key key);

}  // namespace atsfs
