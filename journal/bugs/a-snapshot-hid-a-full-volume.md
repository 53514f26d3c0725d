# A snapshot kept a full volume from saying so

Writers on a full volume waited for 75 s and were told to try again, where they should have had ENOSPC at once. **Fixed.** Found by
seed 594000293, in which no clone had been made.

**How it showed.** A stopped image had been truncated under a snapshot, so its scrub needed a block. Two commands for new snapshots
of it waited 150 s, and a write on another host failed with "other hosts hold the free space".

**Cause.** The command waited for space while it held a Pass and the table's turn. The tidier came for the same image, and could not end
its turn. So its flag stayed up, and nobody would call the volume full.

**Fix.** Once its host is hungry, the command gives the image back, waits for a block with nothing held, and begins again.
A short deadline would not have done: the pool waits on for as long as it has lately been zeroing.

**Test.** `a_snapshot_on_a_full_volume_keeps_nobody_from_hearing_that_it_is_full`. Without the fix the command has no answer after 10 s.

**Cost.** None while there is space.

**Attacks.** None.
