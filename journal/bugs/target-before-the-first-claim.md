# A socket export admits a stale target that connected before its source's first claim

Broken: P4. Open. Found by the promise check.

**How it showed.** A migration failed before its guest had ever started the disk. The source ran, wrote, and stopped in a
migration to a second target. The first was served and wrote, and both the second and the source were refused.

**Cause.** [The earlier fix](stale-target-without-a-driver.md) judges a target by the tenure during which it connected. Here
there was none, so it passes for a guest that boots. Its memory has read nothing of the disk, and it acts as one.

**Fix.** None has been tried yet. An export could remember the last write as a QEMU connects, and refuse unused rings after a
later one. That adds to what a daemon saves and judges every boot, so it must not take a dead host's replay for a later write.
And it would refuse a rightful guest that first ran during its migration, and has no driver at the switchover.

**Test.** `test_a_qemu_that_connected_before_the_first_claim_is_refused_after_a_write`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
