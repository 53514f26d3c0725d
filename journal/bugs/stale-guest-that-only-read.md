# A refused guest that had only read its disk was migrated over a newer one

Broken: P1 and P4. Fixed once its host has rejoined. Found by a tester.

**How it showed.** A guest with no locks had written nothing when its host was fenced. Another wrote its image and ended. The first
was migrated, and overwrote that.

**Cause.** Only the holder of a lease was [listed as stranded](fenced-guest-migrates.md).

**Fix.** A host that has rejoined lists itself for each disk that a stopped guest has open to write with no lease. Until then
nothing on the LUN tells of that guest. Only a write to the lease at each such open could. Every
target opens so, and the list has room for four hosts, so it would push out those that are truly lost. And a close would have to
undo it, or each host that leaves would fail the restores of all that it had ever opened.

So we tried to have only a booted guest take the writer lease at its open, if that is free. The known issue's test then passed. But an open does not show whether locks
will follow, and in five other tests of tests/guests/test_stale_guests.py a rightful guest could not write. We did not find out why. Nor does it cover a guest that has
arrived by a migration, which is the one likely not to have written. It was undone.

**Test.** `test_nor_can_a_guest_that_had_only_read_its_disk`. Without the fix the host is never listed.
`test_nor_can_one_that_had_only_read_its_disk` is expected to fail.

**Cost.** A compare-and-write for each such disk. Such a QEMU that is stopped keeps the image's rightful guest from migrating, until it
is ended or resumed.

**Attacks.** The change and its test were only read.
