# Large reads wait in line, and a guest's workers have a ration of the core

**Result.** Beside 6,000 reads of holes, a quiet guest's p99 on the mount fell from over a second to under 20 ms. Sixteen guests'
overwrites went from 110,000 to 210,000 a second, which is still short of 0.8 of thick. A guest that discards can no longer fill the core.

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

One guest stays on the core, and makes 1.2 to 1.5 times thick's rate. The price is a quarter to a half more CPU time for a request on a busy mount.

## Reads of holes

A read of a hole was served as it was read, so a neighbour waited in the kernel behind all of them. Now a read of 64 KiB or more is
only taken out of the kernel, and waits in its party's line. Each thread starts 1 MiB of them at a time, a turn of its loop apart.

| A quiet guest's p99 in ms, beside 6,000 reads of 1 MiB | Of holes | Of data |
|---|---|---|
| thick | 3.1 | 4.1 |
| as it was | 1,040 | 37 |
| in line, up to 512 taken in a turn | 19 | 20 |

## A neighbour that discards

Each discard recalls the image's shortcut, so all workers bring all of its requests to the core, where its lanes did not count them.
Now each has its estimated CPU time booked (`Ration`), and waits if the image is ahead of the clock. A guest that stays below that never waits.

| A quiet export's p99 in ms. Amid discards, the neighbour sends | 1 MiB reads of holes | of the discarded block | 4 KiB reads of holes | 4 KiB writes |
|---|---|---|---|---|
| thick | 4.4 | 1.6 | 5.2 | 5.0 |
| as it was | 12.3 | 9.2 | 3.4 | 4.3 |
| 1 MiB in each turn of the core's loop | 10.2 | 5.7 | 3.6 | 5.1 |

**A wrong guess.** I expected a ration for each turn to do, as it does for rings. It leaves the core as busy as before.
