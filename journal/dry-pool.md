# A pool that runs dry

**Result.** The pool of zeroed blocks ran dry because of our own limits, and not the array's. With overlapping zeroings and a
depth that follows demand, the p99 of 4,000 first writes a second on an array that zeroes slowly fell from 453 to 0.63 ms. This
holds.

## The problem

On an array that zeroes a MiB in 1 ms, 4,000 first writes a second had a p99 of 0.5 to 1.4 s. We
blamed the array. But the simulated array had no total limit: it would zero any number of extents at
once. The limits were ours.

- A region had one zeroing at a time, and a pool at rest has one or two regions.
- Taking a block woke the zeroing only if the region *in use* had dirty blocks. The next region could
  lie untouched for half a second, until a timer fired.
- Where UNMAP zeroes, a batch was a whole region, so on a slow array a write waited a second for it.

`atsfs-san serve --zeroing-rate` now gives the array a real limit, so that both sides of one can be
measured.

## What was built

1. **Zeroings overlap**, within a region too, up to 12. Every 4 blocks taken earn a batch of 8, so the
   concurrency follows demand with no estimate of it. An answer slower than 100 ms shrinks the batches,
   and then their number. `src/space/pace.h`
2. **The depth follows the last second's growth**, up to 16 times its resting value. It used to rise
   only once the pool had run dry.
3. **Waiting writes are served in order.** Each batch used to wake them all.
4. **A write of a whole block takes a dirty one** when the pool is under half full: data, flush, and
   then the record. `src/space/loan.h`. A crash before the record leaves a free, dirty block, as ever.
   The zeroed blocks that remain go to small writes.

## Numbers

One host, vhost-user-blk, 200 us, 4 KiB writes with fsync, open loop, on four cores of a busy machine.
"Before" is 99430f1. Single runs of 2 or 3 s, each from a pool at rest (1,024 blocks); p99 in ms.
`./dev bench slow-zeroing,capped-zeroing` repeats some of them, but there each run inherits the pool
that the last one deepened.

| Array | Offered, a second | Before | After |
|---|---|---|---|
| WRITE SAME, 1 ms a MiB, no total limit | 1,000 | 1.2 | 1.2 |
| | 4,000 | 453 | **0.63** |
| | 8,000 | overrun, serves 3,800 | **0.89** |
| | 14,000 | overrun, serves 3,700 | overrun, serves 11,600 |
| The same, 2,048 MiB/s in all | 1,000 | 1.0 | 0.75 |
| | 1,800 | 0.68 | 0.66 |
| | 2,000 | 0.69 | 0.62 |
| | 2,400 | 566 | 16 |
| | 3,000 | 1,996 | 1,812 |
| UNMAP, 1 ms a MiB (two runs, machine very busy) | 4,000 | 1,275, 1,250 | **24, 11** |

With a fixed 32 requests in flight, as a guest has, the limited array gives a p99 of 16 ms before and
after, which is 32 over 2,048.

| A copy in whole MiB, array zeroes 200 MiB/s, pool of 128 | Without loans | With |
|---|---|---|
| The copy, MiB/s (three runs) | 197 | **490 to 577** |
| A neighbour's 4 KiB first writes, p99 ms | 38 to 47 | **5 to 13** |
| Writes that waited for zeros | about 300 | 0 |

The storm did not change: on a quiet machine its p99 was 1.26 ms before and 1.23 ms after, in eight
alternating rounds.

## What lost

- **A depth that rises only when dry** (`dry-pool-fixed-depth.patch`, against 680e07e). With 1,700 writes
  a second, six times that for a fifth of each second, and a limit of 4,096, it had 460 to 530 writes
  wait, against 17 to 32.
- **Zeroing on demand** was not built. It needs the same MiB of zeros from the same array, so it cannot
  serve more than the pool does.
- **A bitmap of written sectors, only when dry**, is the one way past the array's limit for small
  writes ([its numbers](pool-or-bitmap.md)). It was not built: a second kind of block would reach the
  format, replay, readers, `check` and repair, all for a path that is rarely taken.

## What remains

Small first writes cannot outrun the array's zeroing for longer than the pool lasts. Past that they get
the array's rate, in order, and an open-loop queue grows for as long as the overload does. One host
also stops near 11,500 a second on the 1 ms array, because of its 12 commands.

The back-off is shown only by a unit test. In the simulated array zeroing does not slow other commands,
so its benefit to guests is unmeasured, and 100 ms is a guess.

## How it is checked

`tests/simulation/scenarios/dry_pool.cc` has a late zeroing, a race for one hole, a lost cache, and a
crash at each step of a loan. Ordinary seeds almost never write a whole block, so those from 500,000,000
do, on a slow array; 27% of them use a loan. The Spin model `space` has the step too.
