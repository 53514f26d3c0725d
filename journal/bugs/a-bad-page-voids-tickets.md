# One bad page voided the tickets of saved and migrating guests (D85)

An independent test of fencing found it. After a mending at a switchover neither QEMU could go on. A saved guest was told that its image had changed.

**Cause.** A host forgot its claim as it sent the release, and with it the ticket that the release was to enter. Old copies of a lease were not used at all.

**Fix.** A host remembers what its release was to write. Any copy's tickets count if the root page shows that nobody has written since. It costs a few commands in the background after a guest's release.

**Test.** `tests/guests/test_guests_beside_a_lost_lease.py`, `a_release_that_meets_damage_is_in_the_mended_lease` and `src/mend/old_lease_test.cc`.
