# Noticing a rollback to just after a heartbeat

**Result.** A new session reads back the last four writes and two claims that the array has answered since the host's last heartbeat. If one is
missing, the host fences itself, and its next life begins a new history.

**The problem.** Only the slot dated the LUN. After a rollback to a snapshot that had the last heartbeat, a guest read what it had overwritten and fsynced.

| Option | Cost for each write | Against it |
|---|---|---|
| Raise a counter on the LUN before each answer | A second command, and a round trip | Exact, but it halves the speed of a lone write |
| Keep every write since the heartbeat, and read them all | A hash of all its bytes | Each login could have a GiB to read |
| **Read the last few** | No command; about 0.1 us | Misses a rollback that leaves those few as they were |

A rollback takes away a *suffix* of the writes, so the latest are the ones to look for.

In a loop with 32 writes of 4 KiB in flight on each thread, on a very busy machine, the bookkeeping took 296 to 366 ns of CPU for each write on one thread, and 426 to 499 on four.
Most of that was the hash. A thread with over four in flight now hashes one write in eight, which takes 84 to 90 ns, and 159 to 195.

**A false alarm ends every guest of the host,** so most of the design is about who else may have changed those sectors.

| Who | Rule |
|---|---|
| This host, by a change that ended later or has no answer yet, on any thread | Each thread lists its changes in flight and its last 256. An overlap, or a list that does not reach back far enough, disqualifies a write |
| A guest, in its memory, while the write is in flight | A witness is sent from a copy: see [that bug](bugs/a-guests-changing-memory-fenced-its-host.md). The times above are from before it |
| A peer, after a release | Any claim that has ended since disqualifies it. The claim is then the witness, by its version |
| A peer, after a release whose answer was lost | The claim's sector is read. We first let any unanswered claim disqualify, but an outage lasts long enough for one to be asked for |
| A peer, after a takeover under timed fencing | The slot is read again, and must still be live |

The first version took a sector that still held what a claim had expected for a rollback. Seed 110 showed that a claim is sometimes written over itself.

A sector whose read hangs would have kept every path down, since only a heartbeat relieves the witnesses. They are dropped after four failed looks.

To fence was not enough. The next life found its slot no older than it had left it, so `atsfs resume` would have put the guests back on the older disks.
The restart record is now marked.
