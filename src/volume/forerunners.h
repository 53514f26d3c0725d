// A format erases the records of who had which initiator name, but ends none of their sessions. So
// the new superblock says whether any may be left. daemon/name_history.h has what follows from
// that.
#pragma once

#include "claim/host_session.h"
#include "layout/former_hosts.h"

namespace atsfs {

// `old` is the volume that is about to be replaced, and `slots` are the sectors of its slots.
// `marked` is what a format that was cut off had found.
Task<Result<Forerunners>> find_forerunners(HostSession& session,
                                           const Result<VolumeDescription>& old, const Bytes& slots,
                                           bool is_reserved, std::optional<Forerunners> marked);

}  // namespace atsfs
