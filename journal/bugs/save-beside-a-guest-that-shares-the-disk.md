# A saved guest cannot go on beside one that shares its unwritten disk

A rightful guest is refused, since [an earlier fix](failed-cont-clears-a-local-source.md). Open. Found by a tester of that fix.

**How it showed.** Two QEMUs on one host shared a disk with `share-rw=on` and locks, and neither had written it. One was saved to a
file. Its `cont` failed with "Failed to lock byte 101".

**Cause.** A QEMU that has handed over does not get byte 101 while another process has it, and that need not be its target.

**Fix.** None was tried. The earlier fix stays, since its bug lost data and this one does not. It may do to count only a process
that took byte 101 after the hand-over.

**Test.** `test_a_guest_goes_on_after_a_save_beside_one_that_shares_its_unwritten_disk` is expected to fail.

**Cost.** None.

**Attacks.** None yet.
