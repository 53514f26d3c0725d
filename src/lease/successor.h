// The name that a handoff puts into a lease: which host may have the file next, and for how long.
// No I/O. The slots must have been read after the record.
//
// A name belongs to a host, and so passes to its later lives. Its time is counted in that host's
// heartbeats. Only the time between two lives is taken from its clock.
#pragma once

#include "lease/context.h"

namespace atsfs {

constexpr Duration successor_wait = 60s;

// The present life of the host that is named, unless the name has lapsed.
Incarnation successor_of(const LeaseRecord& lease, const LeaseContext& context);

// `successor` is live. The name lasts for as long as the present writer, and a minute more.
void name_successor(LeaseRecord& lease, Incarnation successor, bool is_name_only,
                    const LeaseContext& context);
// The writer has gone, so the name lasts for `wait` from now.
void keep_for_successor(LeaseRecord& lease, Duration wait, const LeaseContext& context);
void forget_successor(LeaseRecord& lease);
// The same, at the operator's word that the migration has failed.
void cancel_successor(LeaseRecord& lease, const LeaseContext& context);

}  // namespace atsfs
