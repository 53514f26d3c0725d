# `sync` and `syncfs` saved nothing

Broken: P1, for whoever saves with those. Fixed. Found by the review of c8361e0.

**How it showed.** A write to an open file was followed by `syncfs`, which returned 0. The host died, the array lost its cache, and the write was gone.

**Cause.** The kernel does not pass either call on to a FUSE daemon, and only an fsync flushed.

**Fix.** Every change is [written through](../write-through.md), so they have nothing left to do.

**Test.** `test_syncfs_saves_a_write`. Before, the peer read the old bytes.

**Cost.** See [writing through](../write-through.md#cost).

**Attacks.** The first script passes. Unsynced writes, ragged writes, punches and zeroings were checked through 701 power cuts, 107 restarts and 78 deaths of a host, with and without FUA, WRITE SAME and a notice: none of 31,935 answered changes was lost, where the version before lost some at once.
New with the fix: a heartbeat that fails after taking effect waits for a flush, so where flushes outlast the grace its host is taken over.
