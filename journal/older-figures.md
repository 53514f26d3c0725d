# The figures of earlier releases

This was the manual's page on speed at d2a14340. Its figures are of many commits, and "now" means that one.

**The number** is the p99 of a write and fsync into a never-written MiB, while 40 of 48 hosts grow on an aged 200 TiB volume that is 90% full.
It is 1.17 times a thick LUN's through vhost-user-blk, and 1.02 on a file export. Trust the first most: QEMU's FUSE export is a weak opponent.

## With the default settings

Thick, the last release (3b9bbe59) and this one took turns at 200 us on a quiet 32-core machine. Each figure is a ratio to thick: the median of three rounds, with the worst in brackets.
[The journal](speed-with-defaults.md) has the commits, the commands and every round.

| Work | Export | 3b9bbe59 | Now | Target |
|---|---|---|---|---|
| The number | Socket | 1.56 (1.66) | 1.17 (1.21) | 1.0: **missed** |
| | File | 1.55 (1.63) | 1.02 (1.03) | 0.9: **missed** |
| Its p99.9 | Socket | 1.52 (1.67) | 1.11 (1.29) | 2: met |
| | File | 1.57 (1.79) | 0.98 (0.99) | 2: met |
| 16 guests' reads of 4 KiB a second | Socket | 0.43 (0.43) | 0.90 (0.86), or 0.53 of the bare LUN | 1.5, and 0.8: **missed** |
| | File | 0.45 (0.43) | 1.12 (1.08) | 1.5: **missed** |
| Their overwrites | Socket | 0.61 (0.58) | 1.12 (1.11) | 1.5: **missed** |
| | File | 0.62 (0.57) | 1.23 (1.23) | 1.5: **missed** |
| Their first writes | Socket | 0.46 (0.43) | 0.61 (0.60) | 1.0: **missed** |
| | File, two rounds | 0.57, 0.54 | 0.80, 0.75 | 1.0: **missed** |
| CPU time for a read | Socket | 0.49 (0.50) | 0.53 (0.53) | 0.4: **missed** |
| | File | 0.93 (0.96) | 0.58 (0.60) | 0.5: **missed** |
| [A storm on 16 hosts](visits.md#numbers) at 1 ms | Socket | 1.19 (1.29) | 1.07 (1.11) | 1.0: **missed** |
| The same at 200 us, with no FUA | Socket | 2.23 (2.36) | 1.69 (1.72) | 1.3: **missed** |
| Four guests' overwrites with no FUA | Socket | 0.45 (0.44) | 0.98 (0.77) | 0.7: met |

Writes of 512 bytes on the mount make 0.67 (0.65) of the aligned rate at random, and 1.00 (0.96) in a log, which meets the targets of 0.45 and 0.9.
An append of 10 KiB takes as long as 2.0 (2.1) aligned writes, which **misses** 1.5.

**Worse than in 3b9bbe59:** a busy host's overwrite takes a tenth more CPU time on sockets, and a fifth more on files. One writer of 4 KiB at depth 32 on the mount makes 0.93 (0.79) of its old rate.
One at depth 128 on a socket made 0.74 and 0.88 in two rounds, and its quiet neighbour's p99 was no worse. The number while a host fails was not measured again.

## Snapshots and clones

The method is the same, and guests use vhost-user-blk. The night, `send` and the changed pages are [of 755c0a51](cost-of-snapshots.md).
Rows with a star come from a busy machine, and from the commits that built them.

| Work | Result | Target |
|---|---|---|
| The number just after every image was snapshotted | 1.28 (1.65) of thick; 3b9bbe59 had 2.16 at best | 1.25: **missed** |
| The number on fresh clones | 1.60 (4.87) of thick, and 0.58 (1.14) of a qcow2 overlay's, with up to 3% of the time stolen | 1.25 and 0.5: **missed** |
| Reads; overwrites under 32 snapshots, to the rate with none | 1.00 (0.95); 0.95 (0.87) | 0.9: met at the median |
| A night on 48 hosts: guests' p99, to calm | 1.75, in one round | 1.5: **missed** |
| `send`, to the bare LUN's rate | 1.24, 0.94, 1.01. It trebles the p99 of a guest on that host's mount | 0.7: met |
| 1,024 changed pages of 4 GiB; of 4 TiB, ms | 98, 100, 87; 118, 143, 142 | follows the changes: met |
| [A snapshot of a full 4 TiB](snapshot-commands.md) under load * | 66 ms at worst with skewed writes, and 550 with even ones. The slowest request took 7 to 13 ms, much as with no snapshot | 100 ms: **missed** with even writes; 5 ms: not shown |
| [Space on real traces](collector.md#space-on-real-writes) * | As predicted | met |
| [A clone](clones.md) of a full 4 TiB under load | 41 (43) ms. The slowest request took 3.4 (5.2) ms, and 2.4 (2.9) with no clone | 100 ms: met; 5 ms: met at the median |
| 1,000 clones of one template from 48 hosts * | 5.4, 6.2, 5.9 s | 10 s: met |
| [`check`](mending.md) of 256 TiB * | 15 s | 60 s: met |

## Bad days

These have 120 hosts with default settings, whose guests send 45,000 requests a second to an array that serves 100,000 commands a second at 200 us.
Those with failures have 15,000 images, 256 keys and no verdict on draining. Each figure is of **one run**, with other fleets beside it.
[The journal](bad-days.md) has the method, and the figures of before.

| Day | Figure | Result | Target |
|---|---|---|---|
| Keys are short | Keys in use; by 48 hosts with four paths | 241; 144 | 256; 182: met |
| 32 hosts die | Resets; until every image is writable; the survivors' longest request | 1; 19.9 s; 0.55 s | 2; 30 s; 5 s: met |
| Everything loses power | Until every image is writable | 61.7 s | 60 s: **missed** |
| A controller fails | The longest request | 3.59 s | 5 s: met |
| Every daemon restarts | Resets; changes of keys for each | 0; 3 | 0; 10: met |
| Every host trims | Guests' p99, to calm | 1.67 | 2: met |
| | MiB freed a second | 1,617 | 3,641, or 25 TiB in two hours: **missed** |
| 1,000 images are deleted | Guests' p99, to calm | 1.06 | 2: met |
| | MiB freed a second | 3,340 | 3,641: **missed** |
| The volume fills | The longest wait; the other guests' p99, to calm | 8.6 s; 1.44 | 10 s; 2: met |
| 4 KiB of slots, of leases and of names are lost | Guests' errors; until each is mended | 0; 19, 17 and 4 s | 0: met |
| `status`; `check` | | 0.16 s and 8.8 MiB; 2.6 s | 1 s and 16 MiB; 60 s: met |

```text
./dev bench fleet-trim,mass-delete --latencies 200us --subjects atsfs --baseline c9a541fd --rounds 3
./dev bench few-keys,many-deaths,controller,restart-all,power-cut --subjects atsfs --rounds 1
./dev bench storm,one-image --front-ends vhost --latencies 200us --subjects atsfs --baseline c9a541fd --rounds 3
```

## Against a thick LUN

**From here on, the figures are of earlier releases.** These are of 7b7d69a, on a machine that ran nothing else, at 200 us unless they say otherwise. No round is dropped. A ratio is taken within each round, and the median is given.
[7b7d69a.json](older-figures/7b7d69a.json) has the rounds of both subjects, with stolen time and the array's own stalls (but for multipath). atsfs gave no wrong answer; thick's FUSE export did in every run.

| Work | Target | Result | Verdict |
|---|---|---|---|
| The number, vhost-user-blk | 1.05 of thick | 1.06 | **missed** |
| The number, a file export | 1.05 | 0.99 | met at the median |
| The number, the mount | 1.05 | 0.90, but 1.12 by the two medians | **not shown**: the rounds run from 0.71 to 1.51 |
| Commands for each first write in the storm | 3.2 | 3.0 to 3.1 | met during the storm. Refilling the reserve afterwards [takes about one more](zero-ahead.md) |
| Races lost in a storm | 1% | up to 1.3%; atsfs 0.1 had 0.3 | **missed** in 4 rounds of 15 |
| File exports, 1 to 16 busy guests, 200 us and 1 ms | thick's rate | 1.20 or more | met in every round |
| vhost-user-blk, 16 guests' reads and overwrites | thick's rate | 1.29 and 1.51 | met in every round |
| The mount, the same | 0.8 of thick | 0.83 and 0.86 | met at the median |
| 16 guests' first writes | none | 0.74 and 0.80 of thick | |
| A quiet guest on a file export | twice its p99 alone, or thick's if higher | 5.8 ms beside reads of holes; thick 4.0 | **missed** there; met at the median beside three other neighbours |
| Multipath with rings, 4 KiB | 0.8 of io_uring on the map | 1.33 and 1.38 | met |
| The same, 1 MiB | 0.8 | 0.68 and 0.54 | **missed** |
| Multipath with threads, both sizes | 0.8 | 0.56 to 0.72 | **missed** |

**Not measured on this commit:** new disks on an array that zeroes slowly (`first-use`), vhost-user-blk and the mount at 1 ms or with fewer guests, reads and overwrites with `aio=threads`,
the other neighbours, the number at 1 ms and [under harder conditions](#the-number-under-every-condition), failures, memory, and any earlier release in the same run.

**The number,** with the default sessions and a full reserve. Up to 0.1%, 1.6% and 5.4% of the time was stolen in the three rows, most in the worst rounds of the last two.

| Front end | atsfs, ms | Thick, ms | Ratio (worst round) |
|---|---|---|---|
| vhost-user-blk | 1.11, 1.26, 1.23, 1.15, 1.20 | 1.11, 1.10, 1.20, 1.08, 1.11 | 1.06 (1.15) |
| A file export | 2.11, 1.92, 1.98, 2.42, 1.82 | 2.04, 2.08, 1.99, 2.11, 1.96 | 0.99 (1.15) |
| The mount | 1.74, 1.88, 3.49, 2.52, 2.90 | 1.94, 2.26, 2.31, 3.57, 2.26 | 0.90 (1.51) |

**Busy guests on one host,** with `--sessions 9`, since thick has a session for each guest, and `--zero-ahead 0`. Each cell has thousands of 4 KiB requests a second in each round, and then the ratio to thick.

| File exports | Work | 1 guest | 8 guests | 16 guests |
|---|---|---|---|---|
| 200 us | reads | 51.9, 47, 50.5; 1.77 | 316, 302, 296; 1.81 | 443, 422, 382; 1.26 |
| | overwrites | 54.1, 49.4, 48.9; 1.95 | 359, 354, 316; 2.03 | 483, 467, 461; 1.46 |
| | a skewed mix | 45.8, 44.8, 42.5; 2.19 | 200, 198, 226; 1.89 | 255, 273, 307; 1.59 |
| | the mix, `aio=threads` | 19.5, 20.2, 20.6; 7.37 | 102, 106, 104; 5.65 | 153, 146, 151; 4.49 |
| 1 ms | reads | 18.7, 19.5, 20.2; 1.35 | 148, 137, 144; 1.44 | 229, 221, 231; 1.20 |
| | overwrites | 21.7, 18.7, 21.4; 1.36 | 162, 152, 152; 1.50 | 275, 278, 282; 1.42 |
| | a skewed mix | 21.6, 21.7, 22.1; 1.83 | 113, 132, 138; 1.78 | 156, 208, 226; 1.63 |
| | the mix, `aio=threads` | 9.54, 9.63, 9.25; 9.08 | 58.8, 59.7, 59.9; 7.91 | 101, 94.9, 103; 7.11 |

Up to 15% of the time was stolen in these rounds. The ratios with `aio=threads` mostly show how slow QEMU's export is there.

| 16 guests | Reads | Overwrites | First writes |
|---|---|---|---|
| vhost-user-blk | 680, 651, 664, 702, 698; 1.29 | 697, 676, 740, 754, 736; 1.51 | 250, 328, 344, 360, 317; 0.74 |
| The mount | 274, 265, 278, 271, 279; 0.83 | 270, 280, 293, 272, 274; 0.86 | 240, 251, 236, 244, 253; 0.80 |

**A quiet guest's p99 on a file export,** with the default sessions and no reserve. atsfs served each neighbour 1.5 to 20 times as fast as thick did.
In the worst trial of each round the array was itself late with 2 to 6% of our commands, and 14 to 20% of thick's.

| Its neighbour | atsfs, ms | Thick, ms |
|---|---|---|
| None | 0.88, 1.13, 1.07 | 1.89, 5.51, 2.04 |
| 1 MiB writes at depth 32 | 4.16, 4.72, 2.56 | 7.14, 7.50, 7.18 |
| 1 MiB reads of holes at depth 6,000 | 8.16, 3.57, 5.77 | 4.52, 3.03, 4.03 |
| 1 MiB reads of holes, amid discards | 3.18, 2.93, 3.92 | 4.62, 5.05, 6.09 |
| 4 KiB writes, amid discards | 5.44, 4.06, 5.77 | 5.34, 6.88, 6.16 |

**Multipath,** with two guests through vhost-user-blk in an emulated host, and no reserve. Each cell has thousands of requests a second, and then the ratio to O_DIRECT io_uring on the map.
Under emulation this compares CPU time, and says little about latency.

| | 4 KiB reads | 4 KiB overwrites | 1 MiB reads | 1 MiB overwrites |
|---|---|---|---|---|
| Rings | 8.89, 8.96, 9.11; 1.33 | 8.52, 9.13, 9.38; 1.38 | 0.522, 0.47, 0.516; **0.68** | 0.441, 0.44, 0.47; **0.54** |
| Threads (Debian 12) | 4.59, 5.07, 4.46; **0.62** | 4.57, 4.7, 4.48; **0.72** | 0.457, 0.55, 0.488; **0.56** | 0.534, 0.537, 0.503; **0.58** |

## The number under every condition

These are of the code after a9b59c1, before any zeroing ahead, on a quiet machine with the default sessions. Each round, with its stolen time and the array's own stalls, is in
[number.json](older-figures/number.json). Rows with a star are of 39a7b24, whose array ran out of ready memory ([number-before.json](older-figures/number-before.json)).
[The journal](the-number.md) has the causes.

| Setting | Ratio to thick, in each round | Target |
|---|---|---|
| vhost-user-blk, 1 ms | 0.99, 1.14, 1.03 | 1.05: met at the median |
| A busy host, with a worker on each of four sessions | 1.70, 1.49, 1.40 | 1.25: missed, so the default is now [three workers](the-number.md#a-busy-host) |
| The same with `--sessions 5 --workers 4` | 1.00, 1.00, 0.91 | met |
| Cold maps * | 1.23, 1.26 | on the line |
| A volatile cache * | 1.07, 1.16, 1.23; 83db35a had 1.00 to 1.10 | met |
| While a host fails * | 1.16, 1.10 | met |
| An array of 60,000 commands a second | **8.9, 1.9**, at 4.1 commands for each write | none |

The last six rows were measured only through vhost-user-blk at 200 us. After eight failures at 1 ms, all images were writable 2.06 and 2.74 s after the grace, with the guests of all eight restarted side by side, which is easier than in the older figures below.

Every figure for a volatile cache is older than [writing through](write-through.md#cost), which about trebled the time of a write there, and added half to that of a write and fsync.

## One host, with workers

Busy guests are served by [up to eight worker threads](workers.md). These rows are of a7706f1, and have not been measured since. They are at depth 32, in medians of three rounds.
Each cell has thousands of 4 KiB requests a second, and then the ratio to thick, whose target is 1 (0.8 on the mount).

| Front end, array | Work | 1 guest | 8 guests |
|---|---|---|---|
| vhost-user-blk, 200 us | reads | 95; 1.68 | 479; 1.45 (83db35a: 79) |
| | overwrites | 89; 1.71 | 482; 1.59 (83db35a: 85) |
| | a skewed mix | 78; 1.59 | 416; 1.61 |
| | first writes | 60; 1.19 | 231; **0.83** |
| vhost-user-blk, 1 ms | reads | 20; **0.84** | 166; **0.98** |
| | overwrites | 22; **0.87** | 169; **0.97** |
| | first writes | 19; **0.77** | 136; **0.80** |
| FUSE, 200 us | reads | 37; 1.43 | 195; 1.04 |
| | overwrites | 37; 1.39 | 120; **0.75** |
| | first writes | 36; 1.25 | 167; 0.93 |

- Against the bare LUN (target 0.9), reads and overwrites at 200 us make 0.93 and 0.90 with 8 guests. With 16 they make 0.75 and 0.78, and at 1 ms 0.85 and 0.81.
- CPU time for a request is 0.33 to 0.97 of thick's. Most rows miss the target of 0.6.
- Eight guests read 6,960 MiB/s and grow by 6,090 through vhost-user-blk, and 4,840 and 5,620 through FUSE. That meets the targets, but the bare LUN varies from 5,000 to 9,000 between runs.
- One image with four queues makes 3.1 to 3.2 times the rate of one queue.
- Through FUSE, a neighbour that floods the mount with reads of holes lifted a quiet guest's p99 to over a second. It is [now 12 to 21 ms](crowded-threads.md).

## The targets

From here on the figures are of atsfs 0.1, in medians of five alternating rounds. A range runs over both front ends and both latencies.
**Every row, with its target and verdict, is in [table.md](older-figures/table.md)**, and
every round in [figures.json](older-figures/figures.json).

![The storm](older-figures/storm.png)
![One image](older-figures/one-image.png)
![Growth](older-figures/growth.png)
![The fleet](older-figures/fleet.png)
![Neighbours](older-figures/neighbours.png)

| Work | Result | Target | Verdict |
|---|---|---|---|
| Storm, p99.9 | 0.55 to 1.05 of thick; worst round of both runs 2.96 | 2 | met at the median |
| Storm, hosts that only read and overwrite, p99 | 0.43 to 0.99 of thick; worst round 1.07 | 1.1 | met |
| Commands in series for a first write; compare-and-writes waited for | 1; 0 | 1; 0 | met |
| Races lost, of some 380 claims in a storm | 0.3% in the worst round | 1% | met |
| The storm at 99% full, with 3,850 claims | p99 0.69 to 1.19 of thick; under 0.1% of claims lost | no collapse | met |
| Growth, 1 to 48 hosts, FUSE | 0.91 to 1.33 of thick | 0.9 | met |
| Growth, 1 to 48 hosts, vhost-user-blk | 0.99 to 1.13 of thick; worst round 0.89 | 0.9 | met at the median |
| One image at depth 32, reads | 1.23 to 1.32 of thick, but 0.89 through vhost-user-blk at 1 ms | 1 | **missed** there |
| Overwrites | 1.43 to 1.60 of thick, but 0.78 there | 1 | **missed** there |
| First writes | 1.15 to 1.34 of thick, but 0.87 there | 0.9 | **missed** there |
| vhost-user-blk against the bare LUN, reads and overwrites | 1.22 and 0.97 at 200 us (worst round 0.85); 0.81 and 0.82 at 1 ms | 0.9 | **missed** there |
| CPU for a request | 0.51 to 0.87 of thick, but 1.01 for first writes there | 1 | **missed** there |
| First writes against qcow2 | 1.05 to 1.4 times | 3 | **missed** |
| Sequential growth | 1.00 to 1.67 of thick; worst round 0.89 | 0.9 | met at the median |
| The fleet, p99 | 2.6 to 4.2 ms; thick 20 to 25, the bare LUN 1.0 to 2.2 | 1.25 of thick | met |
| With 1 or 8 hosts failed, the survivors' p99 | 0.89 to 0.98 of calm; worst round 1.12 | 1.5 | met |
| All images writable, after the grace | 0.8 to 1.5 s for 1 host, 1.1 to 2.7 s for 8; worst round 2.99, and 3.04 in an earlier run | 3 s | met at the median |
| Handoff under the fleet's load, p99; of a fully mapped 4 TiB | 9 to 11 ms; 8 to 12 ms | 20 ms | met |
| A drain of 125 images, four at a time | 0.33 s (FUSE), 0.50 s (vhost-user-blk) | 2 s | met |
| The same, one at a time | 1.29 s (FUSE), 2.04 s (vhost-user-blk) | 2 s | **missed** there |
| A host with 125 images and all their maps | 64 MiB at most; 0.3% of a core when idle | 256 MiB; 1% | met |
| One mount; 48 at once; `check` | at most 0.07 s; 0.4 s; 13 s | 2 s; 2 s; 60 s | met |

## The misses

- **One image through vhost-user-blk at 1 ms depends on where the kernel puts the threads.** This kernel packs a
  light load onto one core. Guest, daemon and array then have 1.5 cores between them and make 19,000 overwrites a second,
  while thick, at twice the CPU time, is spread over three and makes 24,500
  ([journal](staying-awake.md), which has a likely cure that is not in the code). Only overwrites were traced. On the
  development machine ed18a08 made 0.97 of thick, and 06d799e with each on cores of its own made 1.02.
- **First writes cannot be 3 times as fast as a tuned qcow2's**: at 1 ms it makes 22,000 a second through vhost-user-blk, and 32
  requests in flight allow 32,000. Against qcow2 as `qemu-img` makes it they are 3.0 and 3.8 times as fast at
  200 us, and more at 1 ms, where it spends most rounds allocating tables.
- **Growth on a few hosts through vhost-user-blk** was 0.76 to 0.85 of thick on the development machine, which wakes threads slowly.
  The daemon now [stays awake after an answer](staying-awake.md), which gave 6 to 38% there, and at least 0.95 of thick on one
  host. The table's row is of the quiet machine, where the earlier code met the target too. **It costs 8 to 18% when every core is busy** (48 hosts, 200 us).
- **Sequential growth** was 0.88 of thick in an earlier run. It measures the simulated array, whose thread is 94 to 98% busy under
  every subject.
- **A drain through vhost-user-blk** takes 16 ms for each image. The switchover is 6 of them. It is [21 commands in
  series](handoff-time.md), of which 11 find, export and open the image before its guest stops.
- **The worst failover** is mostly the restart of 1,000 guests on one busy machine: 2.0 to 2.5 s through vhost-user-blk
  at 1 ms. Judging takes 0.2 to 0.6 s, and replay 0.1 to 0.3 s ([journal](failover-time.md)).
- **A flood through FUSE is felt**, because the kernel has one queue for all files, and the daemon must copy a burst of
  large writes to reach what is behind it. That is worst in a daemon's first burst, whose buffers are new: a p99 of 9 to 18 ms
  on a quiet machine, and 2 to 6 ms afterwards. A small flood saturates the thread, and a neighbour waits for a
  batch of 64 ([journal](floods.md)).
- **A trim through vhost-user-blk** is 1,025 requests, one after another, at 0.11 ms each, or 0.03 since the daemon stays awake
  ([journal](handoff-time.md)).

## What averages hide

| | Result |
|---|---|
| A neighbour's fsyncs | Not felt, whether 32 threads send them or the array holds them for a second. |
| A neighbour's flood, vhost-user-blk | Small writes are not felt. Beside 1 MiB writes the p99 rises from 1.4 to 2.2 ms at 200 us (thick: 1.1). |
| A neighbour's flood, FUSE | **Felt.** At 200 us the p99 rises from 0.9 to 3.1 ms beside small writes, and to 2.8 ms beside large ones, but 15 in a daemon's first burst (thick: 4.1 and 7.7). See [the journal](floods.md). |
| The heartbeat under both floods | At most 4.4 ms late. |
| Checkpoints and wraps of the journal | The p99.9 is 0.21 to 1.05 of thick's, which has neither. |
| A trim of 4 TiB, FUSE | 1.5 ms if it is empty, and 26 ms with 1,000 blocks mapped (200 us). |
| A trim of 4 TiB, vhost-user-blk | 29 and 336 ms, or 24 and 1,130 at 1 ms ([5f51686](older-figures/last-look.md)). **It costs what is addressed too**, since a guest must send 1,025 requests. |
| New disks on an array that zeroes 1 GiB/s | They do not wait for it while [the reserve](zero-ahead.md) lasts. |
| An array that zeroes slowly | Below its pace, the p99 is 0.4 to 1.4 times thick's. Above it, once the pool is used up, first writes get that pace and none is refused: 2,050 a second of a possible 2,048, with a p99 of 18 ms at depth 32. A load that does not slow down [queues](dry-pool.md). |

## Against the baseline

- Overlapping first writes take [one round trip and not two](second-round-trip.md). At 1 ms that
  lowers the number by a quarter. At 200 us the difference, 5% at most, is within the spread of the rounds.
- One image through vhost-user-blk does about 1.5 times as many requests at 200 us. At 1 ms it does 1.2 times as many first writes.
- Beside a flood of large writes, a quiet image's p99 is 2.2 ms and not 33 (FUSE: 2.8 and not 38).
- On an array that zeroes a MiB in 1 ms, 4,000 first writes a second have a p99 of 1.2 ms and not 518.
- **Slower:** a takeover's replay, by 15 ms at 200 us and 75 ms at 1 ms, since it spares the recoverer's guests. Larger
  differences in failover are [the phase of the heartbeats](failover-time.md), and go either way.
- **Slower, through vhost-user-blk:** one image's reads and overwrites at 1 ms (19,000 and 19,300 a second against 21,600 and 20,500),
  and growth on 48 hosts at 200 us (116,000 against 130,000). A read or a first write at 1 ms takes twice the CPU time.
- One image through FUSE is within 6%, but for first writes at 1 ms, which are a sixth faster. The fleet, mounts and memory are the same, as
  handoffs were at ed18a08.

See also [region size and the pool](region-size.md), and
[256 hosts in simulation](beyond-48-hosts.md).

## How it is measured

Each host's guests are one `atsfs-load` process (bench/load/). Latency is measured open-loop, from when
a request was due, and a refused request counts as taking for ever. Throughput is measured at a fixed
depth. Data is never repeated, traffic is skewed over images and pages, every read is checked, and
what was written is read back. Zeroing, checkpoints and heartbeats run throughout. Guests that start,
migrate or trim are `atsfs-guest` (bench/guest/), which makes QEMU's calls and checks its last write after
each move. [guests.md](../docs/guests.md) has migrations of real QEMUs.

| Subject | What it is |
|---|---|
| direct | the same requests, straight to the LUN through src/device |
| thick | qemu-storage-daemon 7.2 on a raw slice of the LUN, with [the best settings that we found](benchmark.md); one daemon for each image, or 2 to 4 for each host in the fleet |
| qcow2 | the same, with 128 KiB clusters, subclusters, lazy reference counts and every table cached |
| baseline | atsfs at the tag `baseline`, before any work on speed |

The storm, growth, the fleet, failures, handoff, mount and `check` use a volume written by `atsfs-age`:
200 TiB, 90% full, 6,126 images, and no two neighbouring MiB of an image neighbours on the LUN.

Know this before you quote a figure:

- **QEMU 7.2's FUSE export corrupts overlapping writes**; its vhost-user-blk export does not. Its times
  are counted as if its answers were right. A wrong answer from atsfs ends the run.
- **Each subject has its own array process**, with the same settings, because atsfs reserves its LUN.
  An array with one or two busy sessions polls and is a little quicker, which favours atsfs where one host
  has several images: thick has a session for each.
- **The cache is protected, so no subject sends a flush**, except in `slow-fsync` and `storm-volatile`. QEMU runs with `no-flush`.
  A guest sends no flush to an export that reports no write cache, as Linux does, and thick's reports none. In the figures of
  atsfs 0.1 every fsync crossed the front end; `--write-cache` repeats that. Through FUSE it always does.
- **At depth 32 the bare LUN is not a ceiling.** Its requests [travel in convoy](convoys.md), so a
  server that breaks the convoy up can pass it.
- **Maps are warm**, except in `storm-cold`. A first write whose map page is not in memory takes a second round trip.
- **In the fleet's bursts QEMU is short of CPU**, so that ratio mostly says who uses less. The bursts are
  3 times 50,000 requests a second, for a fifth of each second.
- **Failures use a grace of 5 s**, which was also the stale window when these were measured. Of eight hosts, four are killed and four stalled; a single one is killed
  and stalled in turn. Each one's guests are restarted four at a time. The survivors' p99 is over all of
  them and 8 s, so it hides [the one that does the recovering](failover-time.md).

**The machines:** virtual machines with 32 AMD EPYC cores and 125 GiB, on Debian 12, with the array in
RAM and all traffic on loopback. Waking a thread is slow there: the bare LUN at 200 us answers in
0.4 ms. Nothing has been measured on a hardware array. The second kind of machine below wakes threads
more slowly still, so compare within a row and not across rows.

### Which commit each figure is of

| Scenarios | Commit | Machine |
|---|---|---|
| the second run of the storm; handoff; round-trips; growth through FUSE at 200 us; failures through vhost-user-blk at 1 ms; mount at 200 us | 234d2d7 | ran nothing else |
| storm, one-image, sequential; growth and fleet through vhost-user-blk; neighbour through FUSE | a9f22b8 | ran nothing else |
| fleet through FUSE, the other failures, heartbeat | ed18a08 | ran nothing else |
| mount at 1 ms | 51e8840 | ran nothing else |
| storm-99; growth through FUSE at 1 ms | 06d799e | the development machine, idle but for a few short builds |
| the rest | 06d799e | the same, two scenarios at a time on cores of their own |

234d2d7 differs from a9f22b8 in reads under timed fencing and in reads during a change of lease. After it, 5f51686 changed how often
a fenced host tries to rejoin. The last four lines predate b3e0802, which keeps the daemon awake for
vhost-user-blk guests, b9b273f, which changed FUSE's buffers, and several fixes to takeovers. [A shorter look at 5f51686](older-figures/last-look.md)
agrees with them, but for two things: an empty trim through vhost-user-blk now takes 29 ms and not 114, and one round with checkpoints had a p99.9 of 4.3 times thick's.
**Not measured again at all:** the fleet through FUSE, three of the four settings of failures and of storm-99, mount at 1 ms, `pinned`, and checkpoints and slow-fsync at 1 ms.

One run of growth through FUSE, on a9f22b8 with all five subjects, gave no figures in 500 s and was ended. Its log was lost, so we do not
know which subject stopped it. The next, on 234d2d7 at 200 us, took 144 s. Nor did it recur on 5f51686, in 20 rounds of atsfs alone and 10 of four subjects.

## How to repeat it

As root, with 24 GiB free in /dev/shm:

```text
./dev bench                              the storm and one image: about a quarter of an hour
./dev bench --all --baseline 7bd3b4c     everything: some three hours
./dev bench storm --front-ends vhost --latencies 200us
./dev bench host,neighbours,footprint --previous 83db35a     one host, beside the first release
./dev bench host --front-ends vhost --latencies 200us --works reads --guests 8 --rounds 3 --brief
./dev bench storm-busy,storm-cold,storm-volatile,storm-no-fua  the number under harder conditions
./dev bench storm-failing,storm-short --raw 'p99|stolen'     and those figures of every round
./dev bench host --front-ends file --sessions 9 --mount-option=--zero-ahead=0
./dev bench multipath,multipath-threads --front-ends vhost --latencies 200us
./dev bench --all --quick                only shows that it works
./dev bench --redraw journal/older-figures/figures.json
```

The table, the figures and the plots go to build/bench-results/. `./dev bench --help` lists the scenarios. To run 7b7d69a itself, take bench/run.py from 29a944f.
