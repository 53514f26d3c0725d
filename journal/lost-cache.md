# When the array may have lost its cache

What this says of unflushed writes no longer holds: atsfs now [writes through](write-through.md).

**Result.** A host keeps each unflushed write in a mapped file, and it or its successor sends them all again whenever the array
may have lost its cache. No flush then vouches for a lost write, for 70 to 90 ns more on each small one. This holds.

**The problem.** A write is acknowledged, the array loses power, and a later flush succeeds. The guest then
believes in data that is gone. `Cache.AFlushNeverVouchesForLostWrites` shows it with the guard removed.

## A running daemon

| Option | Verdict |
|---|---|
| Fence at every lost connection | Safe, but a network blip would kill every guest, against P8. |
| Fence or resend only at a power-on notice | The notice can be lost with a reply, and LIO turned out to send none. |
| FUA on every write | Nothing to keep, but every write waits for the medium. |
| Keep a copy until a flush, and resend at every doubt | Chosen. It costs one copy of each write and at most about 32 MiB, and nothing on a LUN without a volatile cache. |

The alternatives were argued and not measured.

We had meant to wait for all commands to end, and then to resend in the original order. Two things changed:

- Resending in order puts old data over new for a moment, even when nothing was lost. A crash at that moment
  would take back a write under a running guest. So only the newest content of each sector is sent, in any order.
- Waiting for all commands would hang on a silent path. Instead, a command whose flight spans a disturbance
  does not count, and is sent again.

A path coming *up* counts as a disturbance too: it may have swallowed the notice while the path that carried the
writes has not yet been found dead.

Can a running daemon still miss a loss? Not one that ends its sessions, with or without a notice; on a kernel
device the new login shows in sysfs. A peer's takeover only flushes. A reset counts as a loss, but our own
counted only when its reply came, and a flush could slip in before that; now its notice counts. What remains is an
array that drops cached writes, keeps the sessions, and tells only the host whose flush failed. No host can see that.

## A restarted daemon

It had no copy of its predecessor's writes, so it could only refuse to vouch for them, and had to guess when. A marker
file carried the doubt from one process to the next, fed by callbacks through four layers. We drew its bounds wrongly
five times (it outlived a fence, covered too much of a start, ended too early, covered every resending, and missed two
commands that use up the notice), and the sixth version still rested on a notice that LIO never sends. At 83db35a a
loaded guest on such an array reads wrong data within four kills
(`test_a_loaded_guest_outlives_kills_in_which_the_cache_is_lost`).

| Option | Verdict |
|---|---|
| A seventh list of cases | A silent array and an intact one look the same. No list can tell them apart. |
| Any unflushed write at a kill ends the guest | One rule, and safe. But a busy guest always has some. |
| Keep a checksum of each unflushed write, and read them back | It finds the loss but cannot mend it, and takes a write that was in flight for one. |
| **Keep the copies in a mapped file, and have the successor send them all** | Chosen. Nobody asks whether the cache was lost. |

Only the last was built. The rule: **a guest goes on only if its daemon's unflushed writes were flushed, or sent again.**
A `Lineage` is its token, and an export compares that and nothing else about the host.

We had once rejected this design, because the copies include replays for other hosts. That fear was right.
A dead recoverer can be replaced as soon as it is *drained*, which is before its successor resends, so those pages
may have a new owner by then. They have a lane of their own and stay on the heap. All else that is in the log
belongs to the dead incarnation until its slot says `recovered`, and it could have sent it again itself at any moment.

- **Who may send.** Only the recoverer, before anyone has replayed. We first meant to keep that fact in the file, but
  a successor that is killed just after replacing a peer as recoverer would never note it. So it is in the slot: a
  peer that takes the job changes the `reason`.
- **Timed fencing** needs nothing more: the resend follows the wait, and is held back like any other write.
- **A reboot** changes the machine id, so a file on a disk, whose pages may be from different times, is foreign.
- **No room**, in the ring or in `/run`. We planned to reserve room before each send. It is simpler to flush a write that
  cannot be saved, before it is answered.
- **A kill at any instruction.** Each small record has two copies and one checksum, and storing the checksum commits.
  Our scenario that kills the successor at every step found a hole at once: between a rescue slot and a host slot.
- **Several threads** can each have a ring, if all writes to one sector go through one of them between two flushes.

A loaded guest on a silent array then outlived 200 kills, each with a power cut, and 50 more kills of the
starting daemon. Writes were sent again 189 times, every block was right, and its longest request took 1.03 s
(one run, on a busy machine; nearly all of that is QEMU's wait before it reconnects).

### What a write costs

CPU time to log and later forget one write, in ns, best of seven, on a machine with a load of 90:

| write, and how many between flushes | on the heap, as before | ring, no checksum | ring, XXH3 with SSE2 | **ring, XXH3 by dispatch** |
|---|---:|---:|---:|---:|
| 4 KiB, 8 | 94 | 94 | 376 | 163 |
| 4 KiB, 6,500 | 211 | 192 | 513 | 299 |
| 64 KiB, 500 | 9,574 | 2,067 | 7,027 | 2,753 |
| 1 MiB, 32 | 213,998 | 36,594 | 125,165 | 74,359 |

We had expected the checksum to be too dear. It adds 70 to 90 ns to a small write, and large writes still gain,
presumably because the heap gave their pages back each time. Without it, a daemon that died of a stray store could
have its damage written to the LUN (`a_damaged_copy_is_not_sent`). The column without it differs by one expression,
in `Header::sum_at`.

Our first history of this could not fail: with the resend removed it still passed, since any host's flush empties
the cache and some client flushes every few milliseconds. Now flushes are held up before the kill.

## An older clone

The file also says which LUN it is for, and how far its slot had come, so the same check keeps the writes from a clone.
We expected the slot's version to be enough. It is not, three times over:

- A takeover on the clone raises the version. It does not raise the count of heartbeats.
- After an orderly stop the slot is free, and once it is reused the real LUN looks like a clone on which the host was
  taken over. The image's write mark is the same on both. So a host that leaves writes a *farewell* among the events.
  That costs a read and a compare-and-write at each unmount, and old takeovers leave `atsfs events` sooner. A note
  on each image would not, but costs a command for each and fails when its attributes are full.
- A *running* host that reconnects finds its key on the clone, and simply rewrote the older slot. The heartbeat would
  notice only after the resend, so a new session reads the slot before it carries anything.

A copy with the same serial number, taken after the last heartbeat of a daemon that is then killed, still passes.
Telling it apart would take a mark on the LUN with every flush.
