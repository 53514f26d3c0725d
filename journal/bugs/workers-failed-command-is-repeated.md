# A worker's failed command was repeated for ever on a kernel device

Broken: P9. Fixed. Found by the review of c8361e0.

**How it showed.** A guest's read of a bad sector never returned, and other guests stood still.

**Cause.** The failure raised `ioerr_cnt`, which passed for a lost cache, and a command that straddled such a loss was sent again.

**Fix.** Every change is [written through](../write-through.md), so no read depends on the cache, and none is sent again for it.

**Test.** `test_a_workers_read_of_a_bad_sector_fails`. Before, the read did not end.

**Cost.** See [writing through](../write-through.md#cost).

**Attacks.** The first script passes. The array failed the read twice, its guest got an error, and the neighbour waited 0.1 s at most.
