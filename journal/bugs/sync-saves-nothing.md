# `sync` and `syncfs` saved nothing

Broken: P1, for whoever saves with those. Fixed. Found by the review of c8361e0.

**How it showed.** A write to an open file was followed by `syncfs`, which returned 0. The host died, the array lost its cache, and the write was gone.

**Cause.** The kernel does not pass either call on to a FUSE daemon, and only an fsync flushed.

**Fix.** Every change is [written through](../write-through.md), so they have nothing left to do.

**Test.** `test_syncfs_saves_a_write`. Before, the peer read the old bytes.

**Cost.** See [writing through](../write-through.md#cost).

**Attacks.** None yet.
