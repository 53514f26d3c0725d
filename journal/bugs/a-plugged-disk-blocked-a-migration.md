# A hot-plugged disk blocked the next migration

**Found by** an independent test of the Proxmox plug-in.

**How it showed.** A VM that had migrated got its first disk of the volume. Until it wrote that, `--from` said that its host did not hold the image.

**Cause.** An open that `--unchecked` has vouched for begins no hold, lest that count as the guest's arrival before its other disks have their tickets.

**Fix.** That now applies only while the QEMU is starting.

**Test.** `test_a_migrated_guest_can_move_on_with_a_first_disk_that_was_plugged_in`.

**Cost.** None is known, and none was measured.
