# A peer used a grow that a power cut then undid

Fixed. Found by the tester of the operator's tools.

**How it showed.** On an array with no FUA the grower died before its last flush, and the array lost its cache. A peer went on to
fsync data past the volume's end, and the repair made holes of 372 of 500 blocks.

**Cause.** A host took the number of regions from one plain read of the superblock.

**Fix.** It flushes and reads again, as for a feature. A joiner's first read is of the control lane, which already does. A grower
flushes before each superblock, since it may build on another's work. Hosts of 0.2 still use such space, and the repair [takes it
in](old-superblock-cuts-off-grown-space.md).

**Test.** `LostGrow.IsNotUsedByAPeer`. Without the fix the peer goes on with regions that the LUN does not have. The grower's
flushes have no test.

**Cost.** For each grow, one flush and one read on each host, and two more flushes on the grower.

**Attacks.** In the first case the peer's `grow` now waits for the stalled flush. After the power cut it succeeded, and none of
500 blocks was lost. The test fails with the fix taken out.
