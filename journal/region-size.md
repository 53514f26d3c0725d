# Region size, and how far ahead to claim

**Result.** On an array that zeroes quickly, neither the region's size nor the pool's made a difference that we could measure. The
defaults stay at 1 GiB and 1,024 blocks. It holds, but for slow zeroing, where the pool
[no longer runs dry at 4,000 first writes a second](dry-pool.md).

**The question.** Small regions mean more claims and more races; large ones, and a large pool, mean
more space that peers must ask for when the volume is nearly full. Both are options
(`atsfs format --region-size`, `atsfs mount --pool-blocks`), so no patch is needed to repeat this:
`./dev bench storm,growth --format-option=--region-size=256M`.

**Measured** on 200 TiB, aged and 90% full, so that a 1 GiB region has about 102 free blocks.
vhost-user-blk and a 200 us array. The storm is the median of three rounds, in which 40 hosts take
1,000 blocks each; growth is one round. Thick's p99 in the same run was 1.73 ms.

| Region | Pool, blocks | Claims | Lost | Waits for a block | p99, ms | First writes/s, 48 hosts |
|---|---|---|---|---|---|---|
| **1 GiB** | **1,024** | 384 | 0 | 0 | 1.53 | 201,000 |
| 256 MiB | 1,024 | 1,480 | 0 | 0 | 1.93 | 184,000 |
| 2 GiB | 1,024 | 198 | 0 | 0 | 2.01 | 199,000 |
| 1 GiB | 16 | 383 | 0 | 0 | 2.16 | 191,000 |
| 1 GiB | 8,192 | 376 | 0 | 0 | 1.74 | 195,000 |

**What it shows.** On an array that zeroes by UNMAP, neither matters: no write waited, and the p99s
differ by no more than rounds of one setting do. I expected a pool of 16 to run dry. It lasts 64 ms
at the storm's pace, and a search, a claim and an UNMAP take three round trips.

**Chosen.** The defaults stay. A 256 MiB region would have under 3 free blocks at 99% full, and a
claim for each 3 first writes. The pool earns its size where zeroing is slow: at 1 ms a MiB, 250
first writes a second were as fast as thick, while 4,000 a second ran it dry in three rounds of five
(median 0.1 s, p99 up to 1.4 s, nothing refused). 48 pools at rest hold 48 GiB, 0.02% of the volume.
