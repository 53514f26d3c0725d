# With no locks, the left-over target of a failed migration overwrote a newer disk

Broken: P4. Fixed but for one case, for which no fix is possible. Found by the review of c8361e0.

**How it showed.** A migration failed, its source ran on and ended, and so did a later guest. `cont` on the old target
worked, and its first write destroyed what both had flushed.

**Cause.** The tenure that a target found at its open was judged only at QEMU's lock.

**Fix.** It is now judged at every lease and read of a guest that has yet to write, and such a guest does not ask a writer to
let go. Another guest's first write on the target's own host refuses it too; a resize there does not. A source that keeps its
descriptor goes on in the same tenure, so a cancellation of the name under a live source now refuses every target that was
open.

A resume begins a tenure as well, and its guest's target would have lost the disk after the switchover. So the lease records
which tenures only carried a hold on. That also mends such a migration with locks.

What remains: the source keeps its descriptor, and nobody cancels the name while it runs. We then see it write, flush and
close, and the target write, just as in a migration whose switchover came after that flush. So too if its host is named again, since a target that still waits may be used for the next attempt.

**Test.** `test_the_target_of_a_failed_migration_without_locks_cannot_write_later` and
`test_nor_can_it_if_its_source_kept_its_descriptor`. They fail on the programs of 798fa8f.
`test_the_target_of_a_failed_migration_cannot_write_although_nobody_cancels_its_name` is expected to fail.

**Cost.** 16 bytes in a lease, with the feature `stale_guests`. A saved token has one more field.

**Attacks.** A cancelled attempt, a second one with two restarts of either daemon, then a restart, a fence and a resume
before the target's first write, and a further migration. In all eight cases the rightful guest kept its disk.
