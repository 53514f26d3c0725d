# A stall left a kernel device's disks offline for good

P8 was broken. Fixed. Found by the review of c8361e0.

**How it showed.** In 2 of 10 stalls of 90 s the kernel's error handling set both disks offline. The sessions were logged
in afterwards, and the guests hung.

**Cause.** A path waited for its disk to be `running`, which only a further login would have brought.

**Fix.** The holder of the path's lock writes `running` to a disk that is `offline`, once its own commands are back. By
then iSCSI has had each abort confirmed, or has dropped the session. Of other transports we do not know that, so there
the LUN is reset first.

**Test.** `test_disks_that_a_stall_has_left_offline_come_back`. Without the fix a write hangs.

**Cost.** An operator cannot keep a disk out of use by setting it offline. Over Fibre Channel, which was not run, each
disk that comes back costs a reset.

**Attacks.** Both disks were set offline with a write held in the fabric or inside the array, with and without a
takeover. In all four the disks came back, the one with the write only after the kernel had returned it, and a later
write stood. Fibre Channel was not tried.
