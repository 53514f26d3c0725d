# Crowded threads

**Result.** Beside 6,000 reads of holes, a quiet guest's p99 on the mount fell from over a second to 12 to 21 ms. Sixteen guests'
overwrites went from 110,000 to 270,000 a second, and their reads make about 0.8 of thick's. A neighbour that discards is still felt.

All figures are from a quiet machine of 32 cores, with the array at 200 us. Each is one round of a second, and none is left out.
That machine's kernel packs threads onto few cores, so beside any flood thick's p99 is 2 to 5 ms too.

## How many wait for the kernel

The mount's meter cannot see requests that are still in the kernel. With [one read loop for four workers](fuse-readers.md), the
loop was the limit, the depth stayed low, and no more workers came. With `--sessions 9`, in thousands a second, and CPU us for each:

| Workers for each read loop | 8 guests: reads | overwrites | 16 guests: reads | overwrites |
|---|---|---|---|---|
| thick | 170, 177; 33 | 168, 179; 34 | 339, 204; 38 | 303, 295; 40 |
| 4, as it was | 173, 185; 21 | 131, 132; 17 | 184, 205; 21 | 106, 118; 20 |
| **2** | 179, 156; 26 | 186, 181; 23 | 231, 212; 27 | 216, 201; 29 |
| 1 | 169, 171; 31 | 155, 157; 31 | 186, 185; 36 | 186, 166; 38 |
| 2, and a worker for each 20 requests | 202, 187; 30 | 157, 209; 31 | 218, 202; 28 | 188, 217; 29 |
| 2, batches of 1 to 16 | 199, 173; 23 | 173, 144; 22 | 209, 178; 25 | 140, 152; 22 |
| 2, batches of 24 to 64 | 167, 172; 26 | 165, 155; 26 | 208, 213; 28 | 205, 195; 30 |

**Locks that spin.** The profile showed threads asleep on the requests' lock. With `BriefMutex` for that, the rotation and the maps, sixteen guests
read 266 and 253 against 226 and 212, and overwrote 276 and 264 against 233 and 219. Thick was not run beside these.

One guest stays on the core, and makes 1.2 to 1.5 times thick's rate. The price is a quarter to a half more CPU time for a request on a busy mount.

## Reads of holes

A read of a hole was served as it was read, so a neighbour waited in the kernel behind all of them. Now a read of 64 KiB or more is
only taken out of the kernel, and waits in its party's line. Each thread starts 1 MiB of them at a time, a turn of its loop apart.

| A quiet guest's p99 in ms, beside 6,000 reads of 1 MiB | Of holes | Of data |
|---|---|---|
| thick | 3.1 | 4.1 |
| as it was | 1,040 | 37 |
| in line, up to 512 taken in a turn | 19 | 20 |
| **up to 64** | 12.5, 21.2 | |
| up to 24 | 11.3, 20.1 | |

## A neighbour that discards

Each discard recalls the image's shortcut, so all workers bring all of its requests to the core, where its lanes did not count them.
Two rations for those requests were built, and neither was kept.

| A quiet export's p99 in ms. Amid discards, the neighbour sends | 1 MiB reads of holes | of the discarded block | 4 KiB reads of holes | 4 KiB writes |
|---|---|---|---|---|
| thick | 4.4 | 1.6 | 5.2 | 5.0 |
| as it was | 12.3 | 9.2 | 3.4 | 4.3 |
| 1 MiB in each turn of the core's loop | 10.2 | 5.7 | 3.6 | 5.1 |
| by their estimated CPU time ([the patch](patches/crowded-threads.patch), against 7069fa1) | 15.5, 12.8 | 9.6, 14 | 2.0, 3.9 | 2.6, 3.1 |

Alone it is 0.9. **A wrong guess:** that the core's work was the cause. The second ration allows 4,000 large reads a second there, and
the neighbour still made 18,000 or more, so workers served most. The cause is not known.

## One guest at 1 ms

A ring that was looked at gave up its core between looks, and the kernel then seems to have [left the guest on that core](staying-awake.md).
Thousands a second through vhost-user-blk, and CPU us:

| | Reads | Overwrites |
|---|---|---|
| thick, two runs | 21.2 to 23.4; 21 | 24.1 to 24.9; 30 |
| as it was | 20.1 to 22.2; 14 | 19.8 to 21.5; 11 |
| batches of 1 | 21.2 to 24.0; 26 | 19.6 to 25.0; 24 |
| **keeping the core**, two runs | 24.3 to 25.4; 20 | 19.5, and else 23.2 to 23.6; 19 |

At 200 us, one round each with 1 and 16 guests showed no difference. It was not measured with every core busy.
