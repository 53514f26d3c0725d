# A replica's snapshot had the time of its receipt

**Found by.** An independent trial of an operator's work.

**Cause.** `receive` took a new snapshot, and left the stream's time unused. So the recovery point looked newer than it was.

**Fix.** Each way of receiving on a volume uses that time. Snapshots that were received earlier keep theirs.

**Test.** `test_a_replica_says_when_each_snapshot_was_taken`.
