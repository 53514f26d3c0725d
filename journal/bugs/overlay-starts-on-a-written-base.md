# An overlay with no locks started on an image that was being written

**Found by.** A test of guests with no locks. It was known issue L9.

**How it showed.** The overlay's guest read what the base's guest wrote later.

**Cause.** Nothing told a base from a disk that a guest looks into on purpose, so the daemon went without its reader lease.

**Fix.** In that case the daemon reads the headers of the guest's other files. If one names the written file, the open gets `EBUSY`, whichever file comes first.
The same evidence locks a restored overlay's base as it is taken up, and not only at its first write.

**A failed attempt.** At first a lock on any file exempted the guest, so a CD turned the check off.

**With no such header,** as when the overlay is on other storage, the read itself is the evidence. A guest with no locks now reads a file only under a lease. The daemon takes one before the read, and if the file has a writer, that read and all later ones fail.
A guest that looks into a running disk on purpose says so with `user.atsfs.rewritable`. Only QEMU's probes of a file's start are let through, since they come before its locks.

**A disk that has just become a base** has no lease until the overlay's first write, since a migration's source looks the same. Its reads are now judged by the guest's ticket, and fail once another has written it.

**Another failed attempt.** At first each read waited for the lease. It got that in the writer's next switchover, and the rightful target lost its disk.

**Not chosen.** Dating the file at the open. A tool whose close was still on its way would have spoilt the guest for good, and so would a snapshot of the base.

**Test.** `test_an_overlay_without_locks_does_not_start_on_a_running_guests_disk`, and the one before it; `tests/guests/test_unlocked_bases.py`.

**Cost.** Those reads of headers, at an open.
