# A guest with disks on two volumes was resumed on one

Broken: that a guest gets back all of its disks or none. Fixed. Found by the review of c8361e0.

**How it showed.** Its disk on one volume had been taken. It was resumed on the other, and wrote there.

**Cause.** Each volume has a daemon of its own, which judged the guest alone.

**Fix.** Each daemon lists its stopped guests beside its control socket. `atsfs resume` first asks any other that lists the
guest for a trial, which judges it and wakes nothing. Unless that finds nothing wrong, the guest is not resumed here.

**Test.** `test_a_guest_that_has_lost_a_disk_on_one_volume_is_not_resumed_on_another` and the one after it. They fail on the
programs of 798fa8f.

**Cost.** One more question to the daemon for each resume. A trial takes one lease, and gives it back. The guest waits while
its other volume cannot rejoin.

**Attacks.** None beyond a reading of the change. Its tests fail on the programs of 798fa8f. A trial of a held export was not
tried.
