# A write that the target failed on a kernel path was taken for dead

P1 was broken. Fixed. Found by the review of c8361e0.

**How it showed.** The array answered a write with Target Failure and went on with it. It landed over its fsynced
successor.

**Cause.** The kernel returns `DID_ERROR` and keeps its session, and we took every lost command for a lost session.

**Fix.** Only the statuses of a lost session or a confirmed abort count as that. After any other, a change leaves a
mark in the path's lock file, and whoever connects next resets the LUN first.
A confirmed abort is [still trusted](kernels-abort-is-trusted.md).

**Test.** `test_a_write_that_the_target_failed_is_ended_before_it_is_sent_again` finds no reset between the two copies
without the fix.

**Cost.** A reset for each such failure. After 64 of one command it is an I/O error, as on URLs.

**Attacks.** With threads and rings, and one path or two, a reset ended the write 15 times of 15; c8361e0 lost data 7
times of 7. With the daemon killed while the write was in the kernel, it still landed over fsynced data, 6 times of 6.
That is [mended](failed-write-outlives-a-restart.md).
