# An overlay with no locks started on an image that was being written

**Found by.** A test of guests with no locks. It was known issue L9.

**How it showed.** The overlay's guest read what the base's guest wrote later.

**Cause.** Nothing told a base from a disk that a guest looks into on purpose, so the daemon went without its reader lease.

**Fix.** In that case the daemon reads the headers of the guest's other files. If one names the written file, the open gets `EBUSY`, whichever file comes first.
The same evidence locks a restored overlay's base as it is taken up, and not only at its first write.

**A failed attempt.** At first a lock on any file exempted the guest, so a CD turned the check off.

**What remains.** The overlay must be on the same volume, and its header must have the base's own file name.

**Test.** `test_an_overlay_without_locks_does_not_start_on_a_running_guests_disk`, and the one before it.

**Cost.** Those reads of headers, at an open.
