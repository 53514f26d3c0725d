# A repair from a saved superblock cut off the space that `grow` had added

Fixed. Found by the review of c8361e0.

**How it showed.** Both superblocks were lost, and restored from a copy that was older than a grow. The repair turned some 1,400
of 1,500 fsynced blocks into holes. Restoring the whole first two MiB also took the slots back, and the journal of a later life
was ignored.

**Cause.** The repair believed the superblock over the maps, and a slot over its journal.

**Fix.** If a map names a block past the end that is on the LUN, the repair takes in all that `grow` would. A slot whose journal
shows a later life counts as damaged. [Settings](restored-superblock-has-old-settings.md) are another matter.

**Test.** `Repair.KeepsTheSpaceThatARestoredSuperblockDoesNotKnow` and `Repair.AppliesAJournalThatIsNewerThanARestoredSlot`.
Without the fix data is missing.

**Cost.** A repair reads every slot's journal, and the maps once more if the LUN is larger than the volume. The volume may end up
larger than it was.

**Attacks.** The first case was run again, and is gone. 28 repairs after hosts were killed under load, with both kinds
of fencing and some power cuts, set no sound file aside.
