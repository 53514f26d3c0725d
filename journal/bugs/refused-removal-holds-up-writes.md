# A refused removal holds up the file's writes

A delay (P9). Open. Found by the check of the promises, with 48 hosts. It came with the refusal to remove a stale guest's image, and that bug lost data.

**How it showed.** An `unlink` waited 5 s and got `EBUSY`. Three writes to that file on the same host waited as long.

**Cause.** By reading: `NameChanges::outwait_lost_guests` waits for the stale guest's host while the change already has the file.

**Fix.** None was tried. It could wait first, and then only look again.

**Test.** `test_a_removal_that_is_refused_holds_up_no_write`, which is expected to fail.
