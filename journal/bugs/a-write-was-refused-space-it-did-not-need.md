# A write was refused space that it no longer needed

**Found by** an independent test of the core.

**How it showed.** On a full volume, a snapshot that had once had a clone was deleted. The next overwrite got `ENOSPC`, at which QEMU pauses, and the one after it worked.

**Cause.** The snapshot still shared the block when the write began to wait. When the wait ended with no block, the write did not look again.

**Fix.** If the block is private by then, the write is tried once more.

**Test.** `test_deleting_a_snapshot_that_had_a_clone_relieves_a_full_volume`.

**Cost.** None is known, and none was measured.
