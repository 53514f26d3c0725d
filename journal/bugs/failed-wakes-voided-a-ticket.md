# Four failed wakes voided a saved guest

**Found by** an independent test of the Proxmox plug-in.

**How it showed.** A hibernated VM's QEMU opened its disk and then missed a device. After four such starts it was refused, with "the image has changed".

**Cause.** Each start was a hold, whose ticket entered the lease's list of four and pushed the oldest out.

**Fix.** A ticket that admits a guest moves to the front of the list.

**Cost.** At most one more compare-and-write, for a guest whose ticket was not the latest.

**Test.** `test_a_hibernated_guest_wakes_after_wakes_that_failed`.
