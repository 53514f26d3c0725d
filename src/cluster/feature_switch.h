// Switching features on, and changing the deadlines, while hosts run and join.
//
//   the switcher:  propose in the superblock, read every slot, commit if the proposal is untouched
//   a joiner:      take a slot, read the superblock, strike out a proposal that it lacks
//
// Each writes before it reads, so at least one of them sees the other. A switcher that dies leaves
// only a proposal, which holds nobody up. Deadlines that change the pace are proposed in the same
// way, and every host objects to those.
//
// Invariant: a host that lacks a feature that is on, or has another pace than the superblock,
// writes nothing but slots and their events.
#pragma once

#include "cluster/heartbeat.h"

namespace atsfs {

// For a host that has just taken a slot. It must leave if it lacks a feature (Code::unsupported),
// or if a repair has begun.
Task<Status> confirm_features(HostSession& session);

// From a fresh read of the whole table, where the registry's copy may be old or partial.
Task<Result<std::vector<Stamped<SlotRecord>>>> read_every_slot(HostSession& session);

// Returns those that were off. `check_hosts` is asked about them before and after the proposal. The
// caller needs no slot.
using HostCheck = std::function<Task<Status>(Features)>;
Task<Result<Features>> switch_on_if(HostSession& session, Features wanted, HostCheck check_hosts);

// Returns those that were off, once every live host has heard. Code::busy, with nothing switched
// on, if some host that is mounted or not yet recovered lacks one of `wanted`.
Task<Result<Features>> switch_on(HostSession& session, Registry& registry, Heartbeat& heartbeat,
                                 Features wanted);

// A zero keeps that deadline, though a grace shrinks to fit the window. Hosts hear within four
// heartbeats. Code::busy if the pace would change while any host has a slot. The caller needs none.
Task<Result<Deadlines>> change_deadlines(HostSession& session, Deadlines asked);

// Whether some peer uses a feature that this host has not heard of yet.
bool is_behind_on_features(const HostSession& session, const Registry& registry);

}  // namespace atsfs
