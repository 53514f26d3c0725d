// Lets hosts that fell silent together share one reset, although each is taken over only when it is
// needed. The first recoverer drains them all, and leaves their slots live. One that comes back
// registers again, and its guests have lost only time. spec/suspension.pml is the model.
//
//   From             To        By
//   refused          allowed   the host, among many others, if its paths can register again
//   allowed, over    begun     a recoverer, before it removes the keys
//   begun            drained   that recoverer, if the host has not written the slot since
//   begun, drained   over      the host's next heartbeat. A late preemption may yet reach it.
//
// Invariant: while a slot says `drained`, no guest's command of its host is in the array. A key
// that the host has got since carries none before a heartbeat has named its path.
#pragma once

#include "cluster/registry.h"

namespace atsfs {

Suspension suspension_after_a_beat(HostSession& session, const Registry& registry, Suspension last);

// Those that are worth suspending as `victim` is taken over for its silence.
std::vector<Peer> choose_suspects(const HostSession& session, const Registry& registry,
                                  Incarnation victim);

// As Fencing::drain(), and it suspends each of the `suspects` that is still silent.
Task<Status> drain_and_suspend(HostSession& session, Registry& registry, SlotRecord victim,
                               std::vector<Peer> suspects, IsWanted is_wanted);

}  // namespace atsfs
