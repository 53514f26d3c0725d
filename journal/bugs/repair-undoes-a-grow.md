# A slow repair undid a grow

Fsynced data in the new space was lost. **Fixed.** Found by a tester of the operator's tools.

**How it showed.** A repair was started while a host was mounted, and one of its reads stalled. The host grew the volume, wrote and unmounted.
The repair wrote the old size back, made holes of 246 of 400 MiB, and said "consistent".

**Cause.** It reads the superblock long before it looks for hosts. As it set its mark it compared features, deadlines and the volume's id, but not the size,
nor the verdict on draining.

**Fix.** It refuses if either of those, in sector 0 or in the copy, is not what it first read.

**Test.** `Repair.UndoesNoChangeOfTheSuperblockSinceItBegan`. Without the fix the repair goes on. The first case was also run again with real processes.

**Cost.** Such a repair must be run again.

**Attacks.** The first case was run again with real processes, and lost nothing. In 60 runs of random damage, with wiped superblocks and repairs that were cut off, no repair refused needlessly.
