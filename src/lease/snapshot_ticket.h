// Memory that was saved with a snapshot fits the image once that has been rolled back, and until
// anything writes it. Its guest ran on, so the ticket of its hold cannot say so.
#pragma once

#include "layout/snapshot_table.h"
#include "lease/live_tickets.h"

namespace atsfs {

constexpr Ticket ticket_of(SnapshotIdentity snapshot) { return plain_form({snapshot.value}); }

}  // namespace atsfs
