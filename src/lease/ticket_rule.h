// A guest that brings memory with it must show that the memory is current. This is the one rule for
// that, on files and on sockets, and all that changes a lease's tickets. No I/O.
// spec/tickets.pml models it, and journal/tickets.md says why.
//
// Invariants:
// - Every hold has a new ticket, and nobody writes under one that is in the list.
// - A hold that ends in order enters its ticket. A takeover enters nothing.
// - Before a change of content, the list stops counting, and `ticket` is a running guest's or none.
//   Only the tickets of guests that share the file outlast each other's changes.
// - So whatever is lost or forgotten costs only a refusal.
#pragma once

#include <span>

#include "base/result.h"
#include "lease/credential.h"

namespace atsfs {

// What the lease makes of a guest's credential.
enum class Proof {
  needless,
  missing,
  good,     // it is in the list
  shared,   // likewise, and its hold overlapped another guest's
  heard,    // it is the latest, and this host has seen its holder alive
  unheard,  // it is the latest, but the LUN may have gone back to a time within that hold
  bad,
};

// Who has the file now.
enum class Holder {
  nobody,
  its_source,  // a guest with no lock, under the very ticket that is shown
  neighbour,   // any other guest of this host
  other,       // any other writer elsewhere, or its source with a lock
};

enum class Ruling { admit, ask, wait, lacks_a_ticket, unproven, stale };

Ruling rule_on(Proof proof, Holder holder);
constexpr bool is_a_refusal(Ruling ruling) { return ruling >= Ruling::lacks_a_ticket; }
Error explain(Ruling ruling);  // Code::superseded for a refusal, and Code::busy for a wait

// `written_in` is the root page's `last_writers_tenure`. Any later tenure errs towards a refusal.
Proof proof_of(const GuestState& guest, const LeaseRecord& lease, Tenure written_in,
               uint64_t history);
bool is_of_the_latest_hold(const Credential& credential, const LeaseRecord& lease);
bool has_good_tickets(const LeaseRecord& lease, Tenure written_in);
bool is_good(Ticket ticket, const LeaseRecord& lease, Tenure written_in);
bool is_shared(Ticket ticket, const LeaseRecord& lease);
bool has_any_link(const LeaseRecord& lease, std::span<const LinkHash> links);

// `ticket` may be none, as for a tool.
void make_latest(LeaseRecord& lease, Ticket ticket);
// Afterwards the list is empty, or counts whatever the present tenure writes.
void carry_list_forward(LeaseRecord& lease, Tenure written_in);
void enter_ticket(LeaseRecord& lease, Ticket ticket, bool is_shared, Tenure written_in);
// It has just admitted a guest, whose start may fail and be tried again any number of times.
void keep_longest(LeaseRecord& lease, Ticket shown);
void strike_unshared_tickets(LeaseRecord& lease);
void stop_sharing(LeaseRecord& lease, Ticket ticket);

}  // namespace atsfs
