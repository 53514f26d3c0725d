// What QEMU means by its locks. The two bytes by which it claims an image take a lease, so a live
// migration hands the image over by itself.
//
// A lock is granted only once its lease is held, and an unlock is answered only once its lease is
// given up. QEMU tells the migration's target to go ahead as soon as it has that answer.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

// Such an opening may lock QEMU's other bytes even while it is suspended. A QEMU whose migration
// has failed for that locks them again, and aborts if it cannot.
bool is_guests_writer(const Filesystem& filesystem, const Opening& opening);
Showing showing_of(const Filesystem& filesystem, const Opening& opening, const ByteLock& lock);
// For a lock on one of QEMU's bytes. Code::busy or Code::superseded if it cannot have its lease.
// Whoever has asked to wait for it knows that the file may change meanwhile.
Task<Status> take_lease(Filesystem& filesystem, Opening& opening, const ByteLock& lock, bool waits);
// QEMU tests for others' locks once it has taken its own. A hold that began at its open ends here
// if those do not say that it writes.
Task<Status> end_unlocked_hold(Opening& opening);
// Before the answer to an unlock of a byte that its descriptor did not hold.
Task<> wait_for_closed_openings(Runtime& runtime, OpenFile& file);

}  // namespace atsfs::fuse
