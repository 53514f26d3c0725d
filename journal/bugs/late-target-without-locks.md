# With no locks, the left-over target of a failed migration overwrote a newer disk

Broken: P4. Fixed but for one case. Found by the review of c8361e0.

**How it showed.** A migration failed, its source ran on and ended, and so did a later guest. `cont` on the old target
worked, and its first write destroyed what both had flushed.

**Cause.** The tenure that a target found at its open was judged only at QEMU's lock.

**Fix.** It is now judged at every lease and read of a guest that has yet to write, and such a guest does not ask a writer to
let go. Another guest's first write on the target's own host refuses it too; a resize there does not. A source that keeps its
descriptor goes on in the same tenure, so a cancellation of the name under a live source now refuses every target that was
open.

A resume begins a tenure as well, and its guest's target would have lost the disk after the switchover. So the lease records
which tenures only carried a hold on. That also mends such a migration with locks.

We took a source that keeps its descriptor to make no call as it goes on. A trace showed one: QEMU seeks to the end of an image as it
takes it up again. It does so otherwise only at an open, when it has no lease, and after its own truncate. So any other such seek,
by a guest that holds the lease with no lock, counts as a cancellation that no new name undoes. The name itself stays.

A source that had not written was [mended later](source-that-had-not-written.md).

**Test.** `test_the_target_of_a_failed_migration_without_locks_cannot_write_later` and
`test_nor_can_it_if_its_source_kept_its_descriptor` fail on the programs of 798fa8f, and
`test_the_target_of_a_failed_migration_cannot_write_although_nobody_cancels_its_name` on those of 6366beb. The test after that
shows that a resize, a pause and a reset are not taken for going on.

**Cost.** 16 bytes in a lease, with the feature `stale_guests`. A saved token has one more field. A compare-and-write at such a seek.
A second target that was already waiting is then refused too, as with locks.

**Attacks.** A cancelled attempt, a second one with two restarts of either daemon, then a restart, a fence and a resume
before the target's first write, and a further migration. In all eight cases the rightful guest kept its disk.
No query, resize, block job, internal snapshot or reset was taken for the seek, in eight kinds of disk. But it was missed after a resize that had
failed, and while its host was fenced, and the left-over target then wrote. And one save to a file, by an earlier guest of the image, cost a target
its disk after the switchover, if its name was cancelled and given again. See [the first two](seek-is-missed.md) and [the third](old-save-costs-a-target-its-disk.md).
