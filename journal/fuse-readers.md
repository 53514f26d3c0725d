# Several readers of one mount

**Result.** When the mount is busy, workers take turns at reading `/dev/fuse`, and each serves what it has read. Eight guests went
from 66,000 to 207,000 reads a second, but sixteen get only two thirds of a thick LUN's rate. It holds, but for the rule on
appends, which [has been replaced](appends.md), and the number of read loops, which [has doubled](crowded-threads.md).

**The problem.** The core alone read `/dev/fuse`, and answered 66,000 reads a second for eight guests where thick images got 190,000.
[Workers](workers.md) can serve a read or an overwrite, but the kernel has one queue for the whole mount, and gives any request to whoever reads it.

## Who reads

While guests are quiet the core reads alone, so the number has no new wake-up. The mount's *depth* is the average number of requests under way, a large one
counting for one more for each 64 KiB. When that has been high for 50 ms, [the pool](worker-pool.md) adds a worker for each 40 of them, and the core stops reading once it has two.
CPU time would be the wrong measure: on a slow array a session is full long before its thread is.

My first version let every worker wait on `/dev/fuse`. Its cost for each request doubled from four guests to sixteen. The kernel wakes all who wait, under a lock
that every guest's submission and every answer needs; and a guest's batch was scattered over all sessions, so that each answer woke the guest again.
Now the workers take turns. A *read loop* is a coroutine that reads a batch on one thread, and then moves to the one with the least load.

4 KiB reads at depth 32, 200 us, a quiet machine, medians of three: thousands a second, and the server's CPU us for each.

| | 8 guests | 16 guests |
|---|---|---|
| thick | 178; 32.4 | 339; 35.3 |
| 1 read loop, batches of 24 to 64 | 190; 16.3 | 210; 18.1 |
| 2 read loops | 184; 20.8 | 237; 21.9 |
| 4 read loops | 201; 25.6 | 244; 26.5 |
| 8 read loops, so that every worker waits | 195; 28.4 | 227; 32.2 |
| 1 read loop, batches of 64 to 128 | 172; 17.7 | 216; 19.4 |
| **2 read loops, batches of 8 to 32** | 207; 18.3 | 223; 19.9 |
| 1 read loop, a worker for each 80 | 146; 16.0 | 172; 16.7 |
| images pinned to workers, 1 read loop | 169; 20.7 | 188; 22.1 |
| images pinned to workers, 2 read loops | 183; 21.9 | 249; 24.4 |

**Pinned images against shared maps.** Pinned, the reader passes each request to its image's own worker. That costs 1 to 4 us more, is no
faster beyond the noise, and would hold one image to one thread. So a request is served where it was read. The pinned variant still took the map's
lock, uncontended. The losers are in [fuse-readers.patch](patches/fuse-readers.patch), behind `X_` variables, against 886682d.

## What several readers must not change

- **The kernel's order.** The pieces of an append must reach the core in order, and an interrupt after its request. `Arrivals` holds a request until every read that
  overlapped its own has ended, and sorts by the kernel's numbers. One lock round `read()` would do that too, but would copy all large writes on one core at a time.
- **Appends.** A later piece of a misplaced append looks like an overwrite of what a peer appended. So only a write that ends below every size which the kernel may have skips the order.
  If its worker then brings it to the core after all, it skips the file's queue too: between two pieces, it would make the core forget where the next one starts.
- **Interrupts.** libfuse keeps an interrupt until its request comes. Reads, writes and syncs no longer pass through it, so it hears only of interrupts for requests that it has.
- **Restarts.** Every thread reads into the keeper's table, and a successor's core inherits all of it.

## Still missed

- **Sixteen guests get two thirds of thick's rate.** Thick has a FUSE connection for each guest, and we have one for the mount. More readers only queue on its locks.
  A cloned descriptor has one of those locks to itself, but the kernel fails its requests when it closes, so the keeper would have to hold every clone. That was not tried, nor was FUSE over io_uring, which Debian 12's kernel lacks.
- **First writes** all pass through the core. While it also sent their data they levelled off near 100,000 a second; thick made 180,000 with eight guests.
- When every core of the machine is taken, a read loop can wait for its thread to be scheduled. At a load of 55 on 32 cores, one read loop answered a fifth to a third less than eight waiting workers.
