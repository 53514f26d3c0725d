# A restored superblock brought back that day's settings

A verdict on draining that had been taken back was trusted again. Fixed. Found by a tester.

**How it showed.** Both superblocks were lost, and sector 0 came from a backup. After the repair the volume had that day's
deadlines, features and verdict.

**Cause.** Only the superblock and its copy record them.

**Fix.** A repair keeps a verdict only if the copy confirms it, since to do without one is safe. It switches on every feature
that a slot shows in use. Its plan names the deadlines that it leaves.

Each command that changes a setting then writes the superblock to a third place, among the tables, with the version that sector 0 has
(`src/claim/settings_note.h`). A sector 0 that is behind that note is not mounted, is ignored by mounted hosts, and is reported by
`check`; a repair takes the note's deadlines and features. The note is written last, so an interrupted change blocks nothing; run
that again. A change by an older program is noted only at the next by this one.

**Test.** `Repair.TakesNeitherVerdictNorFeaturesFromARestoredSuperblock` finds the old ones without the fix. So do
`test_a_restored_superblock_keeps_the_later_deadlines` and the two tests after it.

**Cost.** After a repair of the copy, takeovers reset the LUN until `qualify --record-in` is repeated. A mount takes one or two
more reads, and a change of settings a few commands. After such a restore no daemon can start or restart until the repair.

**Attacks.** A repair by a restored sector 0 kept the data. By reading, its first writes already have the new settings, so an interruption brings no verdict back.
Garbage in the note, a change that was killed at each step, a reformat, a grow and an older program's changes kept no host out. An unreadable note does not stop a mount. Four faults
were found in 2fd0883d. `check` took the note for a damaged root page of `/` and warned after every `upgrade`, and a repair erased it. After a restore with the same settings, the next change
could keep every host out. A `grow` after a restore hid it. And with sector 0 damaged, a note that an older program had left behind outranked the sound copy.

All four are mended: the checker does not read that root page, a change first brings the note down to the version of a sector 0 that has lost nothing, a grow is refused while sector 0 has
gone back, and the copy outranks the note. The last four tests of `tests/check/test_restored_superblock.py` show one each. The first cases pass. So do a grow and a change after a harmless restore, and repairs of the lease and the inode
of `/`, which keep the note. But if the copy comes from a backup and sector 0 is damaged as well, a repair now takes the copy's older deadlines, as it did before there was a note. An older program still
knows nothing of the note: its `check` warns of it, its repair erases it, and its `upgrade` or `grow` after a restore does what ours did.
