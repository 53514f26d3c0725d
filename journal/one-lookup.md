# One lookup for the core and the workers

**Result.** `JournalledMap::locate` alone says where a read or a write of an offset goes, and `Content::commit_new_block` alone
gives a hole its block. It holds; 40 seeds of the simulation ran exactly as they had before.

**The problem.** Nine places decided for themselves what a map entry meant for a request, through three lookups (`entries`, `peek`
and `peek_settled`). Snapshots add one rule, that a write to a shared block needs a new one. Whichever place missed it would write
into a snapshot, and zeroing in place is easy to miss.

**Options.**

- *Always take the map's lock.* That is the plainest, but puts a lock on the core's path. So `locate` is told its thread, and locks
  only on a worker. A worker's first write now takes the lock once, where it took it twice.
- *Tell a worker which record an unsettled block waits for.* That would save a visit to the core for a second write into a new
  block. It changes the order of events, and so every seed, and was not tried: the answer is `unsettled`, and the worker asks.
- *Merge the sending too.* The core reads and writes parts of sectors and waits out any fault; a worker sends once and gives up. They
  share no more than the call's name, so `Content::write_piece` and `Shortcut::write_piece` remain, and both take a `Location`.

Seeking, discarding and freeing still scan whole pages with `entries`. They move no data.
