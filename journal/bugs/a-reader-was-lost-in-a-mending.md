# A writer that had turned reader was lost in a mending

Seed 1573647872 broke P4: a peer wrote a file on which another host had a shared lock.

The lease was destroyed just before its writer became a reader. A host tells the mender only what it holds both before and after a change that is under way.
The record named it as the writer before and as a reader after, so it told of nothing. Now a writer counts as a reader too.

Reading found a second way. If the host had answered the mender earlier, the lease was mended with it as the writer. It then took itself out, and put no reader's mark in.

This was the third bug in giving up a damaged lease, so each case now has a scenario in `mending_traps.cc`:

| Held | Kept | The host answers the mender afterwards | It has answered already |
|---|---|---|---|
| Writer | Nothing | It tells of nothing. | It takes itself out of the mended lease. |
| Writer | Reader | It tells of a reader. | It changes the writer for a reader's mark. |
| Reader | Nothing | It tells of nothing. | It takes its mark out. |
