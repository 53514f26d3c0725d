# A review of the front ends

The [first review](safety-review.md) left out `src/serve` and `src/cli`. A reviewer who had not written
them read them against the guides, looking for ownership that is checked before a wait and used after it,
errors that end in an acknowledgement, unknown outcomes, lifetimes across waits, and hostile guests.

**Read:** the FUSE operations and open files; the vhost session, rings, memory and requests; exports and
their records; the rejoiner, the daemon and its control socket; `cp`, `handoff`, `export`, `unexport`,
`evict`, `grow`, `mount` and the entry to a repair. **Not read:** metrics, the reporting commands, the
configuration file and the host lock. The session's fuzzer ran for 90 s afterwards, and found nothing.

## Found

Each had a test that failed first, and has a row in [bugs.md](bugs.md).

| What | Harm |
|---|---|
| A stale migration target was let in: on the mount always; on an export after a paused migration, a second target or another guest | old memory over a newer disk |
| A switchover while the source's daemon was dead, or away from a dead export | requests repeated and lost |
| A power cut between a restarted daemon's registration and its first flush | a flush vouched for lost writes (P1) |
| A failed read as a write-through guest reconnected, or a second guest switching its own cache on | acknowledged writes were not flushed (P1) |
| `cp` went on when its lock failed with EIO; `cp --force` replaced the image of a guest on the same host | a torn copy; the guest's writes went to a deleted file |
| `unexport IMAGE --socket` failed on a fenced host | the export stayed. By the mountpoint it already worked, and now has a test |

No fault was found in lifetimes, in the handling of hostile rings, or in the two late fixes to exports,
whose reasoning is now in [export-lease.md](../export-lease.md) and [lost-cache.md](../lost-cache.md).

## Left as they are

- **ESTALE beside a rename.** The reports are all of directories. When Linux finds a directory under a new
  parent it only *tries* for the mount's rename lock, and gives ESTALE if that is taken (`__d_unalias`).
  That fits the measurement in [second-check.md](second-check.md). A new node id for a moved directory would
  avoid it, but would cut off every process that stands in it. Nothing has been changed when the call fails.
- **`stat` can lag a failed writer.** Waiting would hang `ls` and a migration's open on another host's
  stall (P9). Taking the size from the writer's journal would add at least three reads to every lookup of a
  held image. Reads and seeks for data do wait, and a lease makes the size exact.

A daemon that died while joining or resending used to cost its exports. Both were fixed later
([export-lease.md](../export-lease.md), [lost-cache.md](../lost-cache.md)).

## Others' changes

The changes to `src/serve`, `src/cli` and `src/device` since 99430f1 were read, with no finding.

| Change to a fault test | Verdict |
|---|---|
| 7582ccc, two mutations for timed fencing | As strict. Both old scenarios run unchanged, and each guard has a scenario that goes red |
| 38f3f06, one deadline for P5 | Stricter, except that the final fill no longer overlaps a dead host's frees |
| 08a1faf, a live count that is too high | As strict. The same damage has a new, documented fate, and a count that is too low was added |

## Suspected, and not shown

- Five kinds of stale target were listed here. Three were then shown and closed, and two cannot be told from
  rightful guests: see [export-lease.md](../export-lease.md#the-targets-that-still-got-in).
