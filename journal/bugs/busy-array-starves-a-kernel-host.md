# A busy array stopped all I/O on a kernel device

Broken: P8. Fixed where the array has FUA; without, the read of the slots can still starve, which is a known issue. Found by the review of c8361e0.

**How it showed.** A hundred small writes took over 20 s beside a neighbour that filled the array's queue.

**Cause.** Each TASK SET FULL raised `ioerr_cnt`, which passed for a lost cache. All unflushed writes were sent again, and so was every command under way.

**Fix.** Every change is [written through](../write-through.md). The count now matters only to a change without FUA, and costs that one read.

**Test.** `test_a_busy_array_does_not_starve_a_host`, which ran out of time before, and `KernelPath.CeaselessNewsHoldsUpNoChange`.

**Cost.** See [writing through](../write-through.md#cost).

**Attacks.** The first script passes, with and without FUA. No request waited over 0.6 s, though the array refused a third of the writes.
