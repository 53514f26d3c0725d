# Freeing has a pace, and shares its visits

**Result.** All hosts together have about six steps of freeing under way, and one visit to a region frees every waiting file's blocks there.
In the simulation a trim by 16 hosts took a guest's p99 from 0.29 to 5.8 ms without the pace, and less than doubles it with it.

[The scheduler](scheduler.md) has since replaced this pace, and keeps its seven steps as a floor.

## The problem

Each host ran 8 jobs of 16 regions at once, and nothing slowed them. On c9a541fd a trim by 48 hosts took guests' p99 from 5.6 to 275 ms, on an array of
30,000 commands a second. A scattered MiB cost 7 to 28 commands, or 180 where the region was dirty, since giving a region back zeroed all its dirty blocks. So 1,000 deleted
images took seven hours, while the daemon said that under 1% of them was waiting.

The limit: 25 TiB in two hours is 3,641 MiB a second. The target array has 55,000 commands a second to spare, so a MiB may cost about eight if half of those are to stay unused.
A visit is a read, three compare-and-writes, a journal page in two copies and an unmapping: seven commands, five of them in series.

## The pace

| Option | Verdict |
|---|---|
| A rate in commands a second | It must be set for each array. Not built. |
| Each host backs off when answers are slow, as the filler does | It needs a queue before it acts, and 120 hosts with one visit each are still too many. Not built. |
| Hosts take turns | Fewer checkpoints and no races for regions, but they have no common clock, and a trim would wait behind hours of deleting. Not built. |
| **A fixed number of steps in flight, for all hosts** | Chosen. The rate is that number over the latency, so it follows the array with nothing to measure. A guest queues behind at most those steps. |

A host's share comes from `pending_frees` in the slots, which older hosts announce too. The flag `tidying` would not do: 119 hosts with a trickle of discards would leave
the one that deletes 1,000 images a 120th. For its first three heartbeats a host assumes that all are freeing, since a fleet trims by the clock and nobody has heard yet.
If no step has ended for a heartbeat another is let in, because a step can wait for a write that waits for space.

The bound is on the queue, and not on the ratio. On a simulated array of 30,000 commands a second with a calm p99 of only 0.31 ms, the same trim gave 0.72 ms.

## Sharing visits

Eight files that grew side by side, in regions of eight blocks, were deleted in the simulation. Their 4,800 blocks took 33,756 commands alone, and under 9,600 with shared visits.

We first meant to have one elevator over the regions. A trim of ten blocks would then wait minutes for the lap of a large deletion. So each batch walks its own list, serves
the others wherever it stops, and sets out from the last region visited, which keeps batches of one size together. 32 batches of 32,768 blocks are four blocks for each region of 256 TiB.
They take 13 MiB; the set of freeable blocks alone would have taken 40, so it became two vectors.

Only what was freed is zeroed now, and only if that leaves the whole region zeroed. Otherwise one UNMAP takes it all, and the next owner zeroes. UNMAP everywhere would have
cost zeroed regions their flag, and their next owner a command for each free run.

## Blocks that are discarded in pieces

Workers write without telling the core, so an exact record of discarded pages would have cost every write something. The record is only a hint, and the block is read before it goes.
It is forgotten at a release, and holds 1,024 blocks of a file. A guest's next `fstrim` covers what that misses.

## Wrong guesses

- We counted a job's blocks only before it took its lease. A file that this host had just deleted then counted as empty, and eight of those filled the line for small jobs: 1,823 of 16,797 blocks were reported.
- The race of an unmount with a free now shows in one seed of 250, where it showed in one of 70. Its mutation runs 1,500 seeds in place of 300.

Idle hosts do not take deleted files from a busy one. With one budget for all hosts, that would gain nothing.

## On real processes

`./dev bench fleet-trim,mass-delete --latencies 200us` has 120 hosts with default settings, 45,000 requests a second, and an array of 100,000 commands a second.
c9a541fd and 88a78f7f took turns, three times each, on a machine of 32 cores that ran nothing else. Each run has 5 s of calm and then 15 s of freeing, and every answer was right.

| | c9a541fd | 88a78f7f |
|---|---|---|
| Trim: calm p99, ms | 3.18, 2.93, 2.70 | 5.08, 5.57, 2.46 |
| p99 meanwhile | 1,730, 1,860, 1,800 | 5.73, 8.00, 5.93 |
| Their ratio (target: 2) | 544, 635, 667 | 1.13, 1.44, **2.41** |
| The worst second's p99 | 2,215, 2,315, 2,198 | 11.7, 14.1, 11.7 |
| MiB freed a second | at least 483, 437, 443 | **1,520, 1,230, 1,500** |
| Stolen time, % | 4, 10, 4 | 4, 17, 8 |
| Deletion: calm p99, ms | 3.10, 3.16, 3.85 | 2.51, 3.41, 3.54 |
| p99 meanwhile | 2.95, 3.28, 3.57 | 2.47, 3.92, 3.98 |
| MiB freed a second (target: 3,641) | 164, 161, 161 | 3,920, 3,820, 3,850 |
| GiB said to be waiting | 158 | 28,800 |
| Stolen time, % | 6, 7, 10 | 1, 8, 9 |

- The two trims that met the target had a disturbed calm. Against the usual 3 ms the three ratios would be 1.9, 2.7 and 2.0, so the target is not shown.
  The first second is the worst or nearly so, at 9 to 14 ms, and most later ones have 3 to 8. We did not trace it. The 960 trims themselves are not paced.
- A trim frees more slowly than a deletion, probably because each host has too few blocks in a region to share a visit.
- The old trim's rate is over a time that includes a slow reading back. Over the 15 s alone it cannot have passed 1,110.
- The deletion's rate is 5% over its target, and is of its first 15 s only.

To save time the scenarios were set up side by side and measured in turn, so 169 idle daemons ran beside a trim, and 49 beside a deletion. The wait for the reserve ended
135 s after the start. Setting up took 88a78f7f 70 s longer, so one of its hosts was still filling the reserve, and none of c9a541fd's was.
The pace and the shared visits were not measured apart on real processes.
