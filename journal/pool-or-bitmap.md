# A zeroed pool, or a bitmap of written sectors

**Result.** New blocks come from a pool that is zeroed ahead of need. A bitmap of written sectors, which we also built, took
3.87 ms against 2.23 for a first write, and won only where the array's zeroing fell behind. This holds.

## The problem

A new block must not show what it held before (P6). Either it is zeroed ahead of need, or each block
has a bitmap of its written sectors and the rest are answered as zeros. The pool depends on the array
zeroing faster than guests grow, and we did not know how much that dependence costs.

## What was built

The pool is what ships. The bitmap is `pool-or-bitmap.patch`, against 2560d7f. It has the bitmap's
read and write paths and its journal record, but it never checkpoints or replays the bitmaps, so it
is right only within one lease. That flatters it: the real thing would also have 256 bytes of
metadata for each partly written block, where the map has 4.

With the bitmap, the data has to be durable before the record that exposes it. So a first write is
two commands in series, and three on a volatile cache, and so is the first write to *every sector*,
not just the first to each MiB.

## Numbers

vhost-user-blk, protected cache, five alternating rounds, median (worst). The 32-core machine had a
load of 30 to 65 from other work, which inflates every figure and blurs the p99s.

    ./dev bench one-image,storm --front-ends vhost --latencies 1ms --subjects atsfs,baseline --baseline BITMAP_PROGRAMS
    ./dev bench slow-zeroing --subjects atsfs,baseline --baseline BITMAP_PROGRAMS

| | Pool | Bitmap |
|---|---|---|
| Storm at 1 ms, write+fsync, p50 | **2.23 ms** (2.25) | 3.87 ms (4.29) |
| The same, p99 | **8.3 ms** (9.2) | 11.9 ms (14.9) |
| One image, first writes a second at depth 32 | **11,800** (11,000) | 7,300 (6,800) |
| CPU for each | **23 us** (28) | 47 us (51) |
| Zeroing takes 1 ms a MiB; 250 MiB/s of growth, p50 | **0.79 ms** (1.13) | 1.07 ms (1.09) |
| The same array; 4,000 MiB/s, p50 | 123 ms (163) | **1.5 ms** (1.6) |
| The same, p99 | 1,418 ms (1,913) | **8.1 ms** (10.8) |

## Choice

The pool. It wins wherever the array keeps up, and arrays that unmap do. Where the array cannot, the
pool loses by two orders of magnitude: writes queue at the speed of zeroing, though none fails. That
takes thousands of new MiB a second on one host, on an array that really writes its zeros.
`atsfs qualify` reports the speed of zeroing for this reason.

## What surprised us

In two of the five overload rounds the pool kept up (p99 5-6 ms). Each of those followed a round in
which it had run dry, and a pool that runs dry doubles its target for a while. So the bad case is a
burst that arrives after calm, and `--pool-blocks` is the remedy on such an array.

Most of that cliff later proved to be ours, and not the array's: see [dry-pool.md](dry-pool.md).
