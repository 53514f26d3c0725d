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

## When the daemon restarts too

The witnesses died with the daemon, so the next saw only the slot. Now each thread copies its list into the memory that holds the restart record, and the next daemon asks the same question of that copy,
with the same code, before it joins. That is one more round trip in a restart, since the witnesses are now read side by side.

| Option | Against it |
|---|---|
| Store the chosen witnesses after each write | To choose them searches every thread's list under its lock |
| A few shared places, which each later change must clear | Every write on every thread would read, and often write, the same cache lines |
| A counter for each hash of a block | Writes that overlap in time within one block would leave no witness |
| **A ring for each thread, written as a change begins and as it ends** | Chosen. It takes some ten stores for each change. With over 260 in flight on one thread of four, a kill leaves only claims as witnesses |

A change that had no answer at the kill may have landed, and so disqualifies what it overlaps, as in a live daemon. One missing copy of a page of metadata does not count, since that may be damage, which must cost a restart nothing.

## On kernel paths

A notice that reaches us already had the witnesses read. But multipathd's checker may get it instead, and the kernel logs in again by itself. Sysfs shows both, as a failed command or a new port.

To look only at each heartbeat would be too late, since newer writes would have become the witnesses. To look after each reply costs a system call for each path. To treat the news as a reset would end sessions for every
miscompare, which the kernel counts too. So a reply is believed if sysfs was quiet in the last 10 ms, and otherwise it looks again. At any news, replies wait for one round of reads. Heartbeats do not wait.
This was tested with a stand-in for the kernel's path, and with no real multipathd.
