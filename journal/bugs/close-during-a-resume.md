# `atsfs resume` said "resumed" of a guest that closed a disk meanwhile

Broken: that a guest resumes with all of its disks or with none. A wrong answer; no data was lost. Fixed. Found by the check of the promises.

**How it showed.** A suspended guest with two disks closed one while the resume was taking its leases back. The command said `resumed` and exited with 0. One disk could be written, and each open of the other got `EIO` for good.

**Cause.** What the guest had closed was judged only before the array was asked.

**Fix.** It is judged again after each lease is taken back, so also after the last wait. The guest is refused, as if it had closed the disk before.

**Test.** `test_a_guest_that_closes_a_disk_during_its_resume_has_all_or_none` finds it resumed with one disk without the fix.

**Cost.** Such a guest must be started again.

**Attacks.** The first case, with the close 0.15, 0.3 and 0.5 s into the resume, is refused each time, for both disks. The change was read, and no other road was tried.
