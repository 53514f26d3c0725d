# Putting back the first two MiB dropped fsynced writes in silence

Fixed. Found by the tester of the operator's tools.

**How it showed.** The documents told operators to keep those MiB. After they were restored and the volume repaired, 40 of 40
fsynced writes read as zeros, under the file's own name.

**Cause.** The first MiB also holds the slots, and the repair believed a slot that said that its host had left.

**Fix.** A slot whose journal shows a later life [counts as damaged](old-superblock-cuts-off-grown-space.md), so that journal is
applied. The documents ask for a copy of sector 0 alone.

**Test.** `Repair.AppliesAJournalThatIsNewerThanARestoredSlot`. Without the fix data is missing.

**Cost.** A repair reads every slot's journal.

**Attacks.** The first case was run again, and none of the 40 writes was lost. Nothing else was tried.
