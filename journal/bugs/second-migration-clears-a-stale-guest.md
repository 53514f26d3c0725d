# A second migration clears a stale guest

Broken: that a guest whose memory is older than its disk never writes to it. Open. Found by a tester.

**How it showed.** An old source, a left-over target, or a guest that had arrived paused was migrated on, after another had written its disk. Its new target overwrote that. It takes a socket or no locks, and no fault.

**Cause.** Only a fence, a stop or a forced unexport lists a host in the lease. The second target opens the image while nobody holds it, just as a restore does.

**Fix.** None. Two were weighed, and neither was built. To list the host of every QEMU that has given up a disk, or has yet to arrive, puts a write into each migration, and lets any source that has not ended yet block the next. A socket could refuse every stamp of another write count, but that is also what a guest has that is restored beside a copy of its disk. A note on the image of the stamps that it has given out would spare a new copy, though not one that is written in place, and is the next thing to try.

**Test.** `test_a_second_migration_does_not_clear_a_stale_guest` and `test_nor_does_it_on_a_socket`, both expected to fail.

**Cost.** None.

**Attacks.** None yet.
