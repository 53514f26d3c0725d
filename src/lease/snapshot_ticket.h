// Memory that was saved with a snapshot fits the image once that has been rolled back, and until
// anything writes it. Its guest ran on, so the ticket of its hold cannot say so.
#pragma once

#include "layout/snapshot_table.h"
#include "lease/live_tickets.h"

namespace atsfs {

constexpr Ticket ticket_of(SnapshotIdentity snapshot) { return plain_form({snapshot.value}); }

// A socket's guest shows the ticket in its rings instead. So the low bits of an identity are a
// digest of the others, and of the ticket that fitted the image at the cut, which may be none.
constexpr SnapshotIdentity identity_for(uint64_t random, Ticket fitting) {
  constexpr int digest_bits = 24;
  constexpr uint64_t odd = 0x9e37'79b9'7f4a'7c15;
  const uint64_t drawn = random >> digest_bits;
  const uint64_t mixed = (plain_form(fitting).value + drawn) * odd;
  return {drawn << digest_bits | ((mixed ^ mixed >> 32) * odd) >> (64 - digest_bits)};
}

constexpr bool fits(Ticket in_its_rings, SnapshotIdentity snapshot) {
  return identity_for(snapshot.value, in_its_rings) == snapshot;
}

}  // namespace atsfs
