# A slow release failed a migration with locks

A guest ran nowhere (P8). **Fixed.** Found by the review of c8361e0.

**How it showed.** With flushes of 2.5 s and `-drive`, the target stayed paused with "Failed to lock byte 101".

**Cause.** QEMU closes the descriptor that has its locks, and unlocks through another. That unlock waited 2 s at most, even for a release that had begun.

**Fix.** The 2 s bound only the wait for the kernel's word of the close.

**Test.** `test_a_migration_outlasts_slow_flushes`.

**Cost.** The source's QEMU waits as long as its release does.

**Attacks.** None beyond a reading of the change. With its longer wait the test still fails on the programs of 798fa8f.
