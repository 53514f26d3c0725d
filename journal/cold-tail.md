# What the slowest first writes wait for

**Result.** With cold maps, no reserve and a volume that is 99% full, the p99 fell from 1.62 ms to 1.43, where thick has 1.06. **It still misses its 1.1.**
In [the release's rounds](rounds-of-0.4.md), with no trace, it was 1.36 (1.37) times thick's, against 1.59 (1.64) before. A busy host's first writes were 0.87 (0.85) against 0.82 (0.76). The warm number [did not improve](where-the-time-goes.md#release-04).

## The trace

[A patch](patches/trace-first-writes.patch) notes the time of each step of each write in the worker, and whenever the core wakes and sleeps. It leaves out the guest and its ring proxy.
These are three alternating rounds of `storm-unready` on 32 quiet cores, with about 117,000 writes for each build. Both builds were traced.

| The write | Before: of all | Of the slowest 1% | Its median, us | After: of all | Of the slowest 1% |
|---|---|---|---|---|---|
| missed a page of the map, and went to the core | 0.66% | **60%** | 1,543 | 0 | 0 |
| waited 100 us for the core's baton, and gave up | 3.8% | 21% | about 800 | 1.2% | 39% |
| waited for it, and got it | 6.1% | 4% | 568 | 3.7% | 9% |
| met nothing of ours | 89.4% | 15% | 473 | 95.2% | 52% |

| In order of rounds | p50, ms | p99 | p99.9 | Commands for a write |
|---|---|---|---|---|
| Thick | 0.64, 0.60, 0.59 | 1.15, 1.06, 1.03 | 1.52, 1.36, 1.29 | 1 |
| 74c6d2d4 | 0.85, 0.82, 0.83 | 1.66, 1.62, 1.62 | 2.67, 2.38, 2.49 | 5.6 |
| With the four changes below | 0.81, 0.80, 0.79 | 1.44, 1.43, 1.41 | 2.54, 2.34, 2.20 | 4.75 |

No write waited for space. So there were two causes: misses of the map, and a core that was awake with the pool's work for nearly 4% of the time.
A region that is 99% full lasts for ten writes. The pool then holds over a hundred, and each claim, zeroing and release woke the core to walk over all of them.

## What each change gained

Each row adds one change to the row above. They are single runs of eight hosts on eight cores of a busy machine, so **the times are rough,** and the counts less so.

| Change | The core wakes, for each write | It is awake, us | Writes that gave up on the baton | Commands |
|---|---|---|---|---|
| None, in two runs | 1.13, 1.15 | 150, 141 | 5.3%, 5.0% | 5.6 |
| The slots are asked for peers' wishes once for a walk. Each region had looked through every slot, and read the clock. | 1.15 | 106 | 3.4% | 5.6 |
| A pool that is short claims a sixteenth more than it needs, so about seven such regions come together. | 0.68 | 58 | 1.2% | 5.6 |
| Eight zeroings share a flush. WRITE SAME has no FUA bit, so each had had its own. | 0.66 | 48 | 1.0% | 4.8 |
| A guest's map is read ahead from its first write, not from its first miss. Misses fell from 0.5% to none. | 0.61 | 55 | 1.2% | 4.8 |

- **The last change warms the maps before the benchmark's clock starts,** since its guests write a few pages as they start, a second or more earlier. A guest that scatters writes in its first 0.1 s still misses, and so does one whose map does not fit the cache.
  It needs a worker, so a quiet file export still reads ahead only after a miss.
- It first read a clone's origin too, which can be 32 MiB on every host. The scenario `a_write_to_a_clone_waits_for_no_leaf_of_its_origin` caught that. Clones are now left out.
- A batch of zeroings counts only if every reply was good and nothing disturbed the array before the flush. Otherwise each is sent again with a flush of its own, as before.
- A search of the region table had the same look through every slot for each region. That was the search in [a busy host's profile](busy-rates.md#first-writes). In three alternating rounds with all four changes, sixteen guests' first writes were 374, 352 and 399 thousand a second, against 349, 340 and 352. Thick made 450, 424 and 478.

## Wrong guesses

- I expected checkpoints of scattered leaves to be the extra commands. A count by kind showed one WRITE SAME and one flush for each write, and hardly more writes than three.
- I expected the clones' second visit to be their gap. It takes 7 us: see below.

## Fresh clones

The same trace, on 32 quiet cores with no reserve. It had the origin's read-ahead, which may be why one round had a burst of writes of 10 ms and more.

| Medians of a write that met nothing, us | Into a hole | On a clone |
|---|---|---|
| The first visit, until the commands are queued | 15 | 25 |
| The second visit | none | 7 |
| All of its time in the worker | 464 | 478 |

So the second visit is 1% of the write, and removing it would not close a gap of 0.26 ms in the p99. No function of the worker's profile had over 1.1%, but for the prefetch and the loop.
Of the slowest 1%, half had met nothing of ours, and had waited 1.1 ms for the array's replies. Two fifths had given up on the baton. Nothing was changed for clones, and **their p99.9 is not explained:** on eight cores the core was never awake for 2.5 ms.

## What stands in the way

- **The warm number.** The typical write is 0.2 ms slower than thick's, though it meets nothing, and [the warm p99](where-the-time-goes.md) is over 1.1. The cold one cannot be less.
- **The baton.** 1.2% of writes still give up on it, and take 0.3 to 0.4 ms longer, which is enough to be the p99. The core could lend it between two of its own steps. But no visit may [overtake work that waits](visits.md#the-design), and that rule guards flushes, so it was not tried.

## A flood's first second

Nothing was changed. The benchmark's floods put 1,024 requests into an array that serves 10,000 a second, which is a queue of 100 ms at once.
[The scheduler](scheduler.md#the-second-round) holds them after 0.3 s, which is 3% of a run of ten seconds. To stay out of the p99, it would have to notice and drain that queue within 0.1 s, and the draining alone takes that long.
So no rule that reacts to delay can do it. Only slow start can, which would delay every burst on an array that has room.
