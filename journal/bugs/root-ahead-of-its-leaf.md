# A peer read zeros for appended bytes, through a root that was ahead of its leaf

A wrong answer. Fixed. Found by a tester. It came with [another fix](peer-read-gets-eagain.md).

**How it showed.** A reader followed a file of over 256 MiB. While its read of the root page was slow, a writer opened the file, appended and
began a checkpoint, whose write of the leaf was slow. The reader got 4,096 zeros at the old end.

**Cause.** The lease that it had read named no writer, so it read no journal. The root was a later tenure's, with the new size, and the leaf
still showed a hole. A change of writer alone no longer voided the answer.

**Fix.** A load that finds the root of a later tenure reads the lease again, before any leaf. If that tenure is over, its checkpoint is whole.
If not, the load begins again, and then reads that writer's journal.

**Test.** `test_a_root_that_is_ahead_of_its_leaf_shows_no_zeros`, which reads zeros without the fix.

**Cost.** One more round trip, in that race only.

**Attacks.** Only by reading, which found nothing, and by its test, which fails with the programs from before the fix.
Not tried: a restart or a takeover of the writer between its root and its leaf.
