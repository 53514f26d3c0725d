# Memory that was saved with a snapshot could not be restored on a socket

**Found by.** An independent test of guests.

**How it showed.** `--snapshot` was accepted, and the guest got I/O errors.

**Cause.** The ticket in the rings outranks a voucher, and the rollback had voided it.

**Fix.** The ticket of one of the image's snapshots outranks the rings'. The lease still judges it.

**Test.** `test_memory_that_was_saved_with_a_snapshot_is_restored`.

**Cost.** None is known, and none was measured.
