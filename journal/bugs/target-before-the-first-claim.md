# A socket export admits a stale target that connected before its source's first claim

Broken: P4. Fixed. Found by the promise check.

**How it showed.** A migration failed before its guest had ever started the disk. The source ran, wrote, and stopped in a
migration to a second target. The first was served and wrote, and both the second and the source were refused.

**Cause.** [The earlier fix](stale-target-without-a-driver.md) judges a target by the tenure during which it connected. Here
there was none, so it passes for a guest that boots. Its memory has read nothing of the disk, and it acts as one.
But so passed the left-over target of a guest that had arrived paused, whose memory is full of the disk.

**Fix.** An export remembers the last tenure that may have written as a QEMU connects. If nobody held the image then, and it has been
written since, the guest is served only if its rings have the stamp of a stop after that write. A dead host's replay is no later
write: until it is over, the lease still shows a holder.

**Test.** `test_a_qemu_that_connected_before_the_first_claim_is_refused_after_a_write`, and the test after it, in which the rightful
target had connected as early. Both fail on the programs of 6366beb.

**Cost.** A field in an export's record. A QEMU that is started with `-S` is refused if its image is written or resized before `cont`,
as it was already if the image had a holder. So is a guest that first ran and wrote during its migration, and has no driver at the switchover.

**Attacks.** A QEMU that was started with `-S` was served after a change of mode, owner, times, attributes and name, a copy, an open by `qemu-io`, a write
just before it connected, and the takeover of the last writer. It was refused after a resize, and also after `fallocate --keep-size`, which changes no byte ([open](reservation-refuses-a-new-guest.md)).
