# A grow added space that could not be used

Writes got ENOSPC with 2 GiB free, until a repair. **Fixed.** Found by a tester of the operator's tools.

**How it showed.** Noise had reached the unused part of the region table. Check and repair do not look there, and `grow` then said that it had grown.

**Cause.** `grow` took anything but zeros for another grower's record.

**Fix.** It reads such a sector. If that is no intact record, and the superblock, read after it, does not have the region yet, it replaces it by compare-and-write.

**Test.** `test_a_repaired_volume_can_grow`. Without the fix it gets ENOSPC.

**Cost.** A read for each record that another grower has written first.

**Attacks.** Four grows under load, and the first case again, showed nothing. By reading, a record that a peer has claimed is intact, or has changed since it was read, so it is not replaced. Two growers at once were not tried.
