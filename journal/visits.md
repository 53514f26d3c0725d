# A worker visits the core

**The problem.** A first write on a socket crossed between threads three times: to the core for a block, back with it, and back again with the news of its record.
On a quiet host each crossing woke a thread, which takes 40 to 100 us in a virtual machine. The core's step takes about 3 us.
The floor is one round trip and two wake-ups, as on a thick LUN.

## The design

A loop lays its *baton* down while it sleeps in `epoll_wait`. A worker with fewer than eight requests borrows the core's, if that has no work waiting, and runs the step itself.
The record then goes by the worker's session, in one system call with the data. The worker hears both replies, and visits again to move the journal's mark.
If the baton is not free, the worker wakes the core as before. Both steps of a first write over a snapshot or an origin are visits too.

Three rules differ from the first trial, which ran everything that was ready on the core.

| Rule | Why |
|---|---|
| A visitor runs only what it brought. Whatever that wakes runs on the core's thread. | Otherwise an unmount could come to run on the worker that it must join. So the journal no longer waits for its two copies: the later one ends the batch. |
| No visit overtakes work that waits for the core. | A good flush could otherwise be believed before an earlier bad reply had been seen. |
| On a kernel device the command still begins on the core's thread. | The kernel ends it on the thread that began it, and that may be held up by a guest's memory. |

The record stays the core's command. If its carrier is held up, the core sends and receives it after 20 ms.
In the simulation the seed makes half of these crossings visits. `Visit.*` and `test_quiet_workers_visit_the_core_and_flush_their_own_writes` are for ThreadSanitizer.

## Blocks and journal room that are lent ahead

[lending.md](lending.md) has the patch and its numbers. The journal is the unbroken run of pages from its tail. A page that is lent and not yet used is a gap,
behind which no record of the core's counts. If the core fills the gap for a worker that is held up, that worker's late copy may land after the ring has come round.
So lending needs a journal for each worker, which is a new format and a replay that merges. For a quiet host it saves at best the 0.7 wake-ups that visits leave above the floor.

## Numbers

3b9bbe59 took turns on 32 cores with a build that has visits, vouched fsyncs, workers' flushes and shared sessions. The storm had 16 hosts on an empty 32 TiB, at 200 us.
Each figure is a ratio to thick, and the median of one run's rounds. Other tenants took much CPU time in the old build's second run, and in the new one's first run of rates.

| | Old | New | Target |
|---|---|---|---|
| The number on sockets | 1.32, 2.25, 1.23 | 1.07, 1.25, 1.08 | 1.0 |
| with two sessions | 1.22, 0.92, 1.25 | 1.16, 1.03, 1.11 | 1.0 |
| at 1 ms | 1.19, 1.29, 1.18 | 1.07, 1.11, 1.07 | 1.0 |
| with no FUA | 2.16, 2.36, 2.23 | 1.68, 1.69, 1.72 | 1.3 |
| On file exports | 1.33, 4.61, 1.44 | 1.04, 0.99, 0.94 | 0.9 |
| On the mount | 1.45, 0.99, 1.42 | 1.01, 1.01, 0.97 | 0.9 |
| p99.9 on sockets | 1.31, 1.65, 0.98 | 1.04, 1.90, 1.31 | |
| p99.9 on file exports | 1.18, 7.15, 1.13 | 0.97, 0.83, 0.74 | |
| Four guests' overwrites a second with no FUA | 0.44, 0.55, 0.45 | 0.77, 1.00, 0.98 | 0.7 |
| 16 guests' first writes a second | 0.49, 0.82, 0.67 | 0.85, 1.09, 0.90 | 1.0 |

Quiet files stay on the core, so their gain is the vouched fsync's. Guests on sockets send no flush, so theirs is the visits'.
**The last row flatters us.** Our best was 304,000, and thick made 417,000 in its one undisturbed run, which is 0.73. That gain comes from more workers.

Visits alone, in one build with a switch, on a busy machine: sockets at 200 us, three hosts for each subject, all at once, three rounds.

| For each first write | Off | On | Thick |
|---|---|---|---|
| Wake-ups | 5.86 | 2.66 | 1.68 |
| CPU, us | 184 | 144 | 105 |
| Of that on the core's thread | 78 | 11 | |
| p99, to thick | 1.22 (0.90 to 1.43) | 0.95 (0.92 to 1.14) | 1 |

The next table has visits, vouched fsyncs, workers' flushes and shared sessions together, against a build with none of them. The method is the same, at a load of 65 on 32 cores.
The counts and medians hold there. **The p99 is the scheduler's,** at 5 to 10 ms for thick too, and shows nothing either way.

| Before, then after | Median, to thick | p99, to thick | Wake-ups | Reads |
|---|---|---|---|---|
| Sockets | 1.70, 1.12 | 1.13 (0.76 to 2.00), 0.85 (0.64 to 1.07) | 6.8, 2.8 | |
| With two sessions, after | 1.10 | 1.09 (0.66 to 1.18) | 3.1 | |
| File exports | 1.97, 1.12 | 0.87 (0.83 to 1.20), 1.50 (0.94 to 1.67) | 5.2, 3.3 | 1.04, 0.06 |
| Sockets, no FUA | 2.31, 1.66 | 1.13 (0.92 to 1.17), 1.23 (0.92 to 1.38) | 6.4, 4.0 | 1.02, 0.06 |

With no FUA, four guests' overwrites went from 0.22 of thick's rate (0.17 to 0.26) to 0.79 (0.70 to 0.86), and from 1 flush for each to 0.08.

## First writes a second

Visits do nothing for a busy host. These are single runs on a busy machine, as ratios to thick.

| Guess | Trial | Outcome |
|---|---|---|
| The crossings | Busy workers visit too, 8 guests | 0.35 against 0.32, within the spread |
| The pool | `--pool-blocks 131072`, 16 guests | 0.38 against 0.40. No write had waited for the pool. |
| The sessions | `--sessions 9 --workers 8` | 0.66 against 0.53 |
| A hot spot on the core | A profile | None. It spends 3.3 to 4.3 us on each write, a quarter of that in the kernel. The two largest functions, which find and change a leaf, have 6% and 5%. |

So the core allows at most 300,000 a second, and thick has made 464,000. To match that, a host needs more than one thread that maps blocks.
