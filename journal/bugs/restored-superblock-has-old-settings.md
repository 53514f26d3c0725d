# A restored superblock brought back that day's settings

A verdict on draining that had been taken back was trusted again. Fixed in part. Found by a tester.

**How it showed.** Both superblocks were lost, and sector 0 came from a backup. After the repair the volume had that day's
deadlines, features and verdict.

**Cause.** Only the superblock and its copy record them.

**Fix.** A repair keeps a verdict only if the copy confirms it, since to do without one is safe. It switches on every feature
that a slot shows in use. Its plan names the deadlines that it leaves. Those it cannot bring back, as nothing else on the LUN has
them; every host is fenced by then, so all go by the same. A third copy would be lost in its turn, and daemons of 0.2 would not keep
it. Still open, too: a mount with no repair before it believes sector 0 alone.

**Test.** `Repair.TakesNeitherVerdictNorFeaturesFromARestoredSuperblock` finds the old ones without the fix.
`test_a_restored_superblock_keeps_the_later_deadlines` is expected to fail.

**Cost.** After a repair of the copy, takeovers reset the LUN until `qualify --record-in` is repeated.

**Attacks.** A repair by a restored sector 0 kept the data. By reading, its first writes already have the new settings, so an interruption brings no verdict back.
