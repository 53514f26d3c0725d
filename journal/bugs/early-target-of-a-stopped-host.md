# A stopped host's guest was migrated to a target that had started early

Broken: P1 and P4. Fixed. Found by a tester.

**How it showed.** A daemon was stopped under its guest, and a target was started. Another guest then wrote the image and ended.
The first was migrated, and overwrote that.

**Cause.** The release left no writer, so the target had no tenure to be compared with.

**Fix.** While the lease lists its last holder as stranded, an open counts as made during that hold, as after a takeover.

**Test.** `test_a_stopped_hosts_guest_cannot_be_migrated_to_a_target_that_started_early`. Without the fix the newer write is lost.

**Cost.** As after a takeover, a new QEMU on such an image is refused if another guest writes it first.

**Attacks.** The stopped host also came back before the early target started, and the newer disk was kept. That was one run,
with locks.
