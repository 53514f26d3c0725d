# Speed with the default settings, on a quiet machine

**Result.** The number fell from 1.56 of thick to 1.17 on sockets, and from 1.55 to 1.02 on file exports. Sixteen guests read at least twice as fast. Most targets are still missed.
Three things are worse, and we traced none: the CPU time of a busy host, one writer at depth 32 on the mount, and one flood on a socket.

## The method

"Old" is 3b9bbe59. "New" is 8633171d on one virtual machine and 4ee11c84 on another, each with 32 AMD EPYC cores and QEMU 7.2. Subjects took turns within each round.
Our answers were all right. Thick's FUSE export gave wrong ones, as ever. Each command had `--latencies 200us --rounds 3`, and `--baseline` with the old programs where a table has them.

```text
./dev bench storm --front-ends vhost,file --subjects direct,thick,atsfs
./dev bench host --front-ends vhost,file --subjects direct,thick,atsfs --guests 16 --works reads,overwrites,first_writes
./dev bench storm-clones,storm-snapshots,many-snapshots,clone --front-ends vhost --subjects thick,overlay,atsfs
./dev bench small-writes --front-ends fuse --subjects atsfs
./dev bench neighbours --front-ends vhost --works flood,large --subjects atsfs
```

A wrapper changed four things. Several scenarios started together and then measured one at a time, so storms and small writes ran beside idle fleets.
The baseline kept its file exports, where the benchmark would give it the mount. It also joined `storm-snapshots`. And `neighbours` had a LUN of 128 GiB, so as to start quickly.

## The storms

| Storm | Subject | Median, ms | p99 | p99.9 | The other hosts' p99 | Commands a write | Most stolen, % |
|---|---|---|---|---|---|---|---|
| Sockets, 8633171d | Bare | 0.414, 0.393, 0.401 | 0.864, 0.713, 0.737 | 1.31, 0.967, 1.03 | 0.856, 0.725, 0.745 | 1.01 | 0.28 |
| | Thick | 0.651, 0.602, 0.606 | 1.29, 1.11, 1.13 | 1.79, 1.43, 1.51 | 1.28, 1.13, 1.13 | 1 | 0.07 |
| | Old | 0.967, 0.967, 0.938 | 1.84, 1.84, 1.76 | 2.36, 2.39, 2.29 | 1.66, 1.66, 1.64 | 3.26 | 0.06 |
| | New | 0.725, 0.750, 0.737 | 1.29, 1.34, 1.32 | 1.74, 1.84, 1.68 | 1.16, 1.17, 1.15 | 3.16 | 0.05 |
| Files, 8633171d | Thick | 0.942, 1.02, 1.04 | 1.73, 1.88, 1.90 | 2.57, 2.62, 2.47 | 1.59, 1.75, 1.76 | 1 | 0.10 |
| | Old | 1.56, 1.72, 1.72 | 2.69, 3.06, 2.88 | 3.59, 4.69, 3.87 | 1.83, 2.08, 1.99 | 4.10 | 0.44 |
| | New | 1.07, 1.07, 1.16 | 1.77, 1.82, 1.95 | 2.16, 2.59, 2.41 | 1.41, 1.44, 1.53 | 3.11 | 0.03 |
| Clones, 8633171d, cut short | Thick | 0.651 | 1.16 | 1.54 | 1.11 | 1 | |
| | Overlay | 1.54 | 2.69 | 5.05 | 1.38 | 2.00 | |
| | New | 0.852, 0.811 | 1.67, 1.39 | 2.65, 1.90 | 1.31, 1.15 | 4.28, 3.23 | |
| Clones, 4ee11c84 | Thick | 0.664, 0.659, 0.659 | 1.26, 1.32, 1.32 | 1.84, 1.79, 1.79 | 1.25, 1.32, 1.32 | 1 | 0.05 |
| | Overlay | 1.86, 1.66, 1.74 | 5.37, 3.23, 3.62 | 8.98, 4.26, 5.90 | 3.10, 1.76, 1.97 | 1.98 | 0.89 |
| | New | 0.983, 0.831, 0.934 | 6.13, 1.56, 2.11 | 15.3, 2.33, 3.28 | 4.82, 1.29, 1.71 | 4.26, 3.34, 3.48 | **3.14** |
| Snapshots, 4ee11c84 | Thick | 0.684, 0.672, 0.668 | 1.38, 1.28, 1.27 | 1.90, 1.74, 1.69 | 1.34, 1.26, 1.29 | 1 | 0.12 |
| | Old | 1.87, 2.11, 1.59 | 4.75, 5.64, 2.74 | 7.08, 8.13, 3.49 | 3.23, 4.00, 2.06 | 5.15, 5.01, 5.19 | **13.8** |
| | New | 0.889, 0.893, 0.860 | 2.28, 1.64, 1.62 | 3.75, 2.20, 2.21 | 1.99, 1.36, 1.37 | 3.29, 3.19, 3.19 | 0.13 |

The old build's storm over snapshots was disturbed, so compare with its best round, 2.16 of thick. On both machines the first round on clones sent one more command for each write, and was the slowest.

## Sixteen guests, 8633171d

Each cell has thousands a second, and then CPU us for each. Thick lost up to 3.7% to other tenants on sockets, and the others under 0.3%.

| | Reads | Overwrites | First writes |
|---|---|---|---|
| The bare LUN | 912, 898, 875 | 929, 926, 900 | 710, 739, 722 |
| Sockets, thick | 545, 556, 498; 20.0, 19.7, 20.7 | 488, 494, 477; 25.5, 25.1, 25.6 | 470, 469, 476; 25.3, 25.2, 25.0 |
| Old | 232, 240, 230; 10.0, 9.54, 10.1 | 300, 288, 292; 8.89, 9.31, 9.40 | 201, 216, 218; 15.2, 14.9, 14.5 |
| New | 490, 478, 467; 10.2, 10.5, 10.9 | 542, 554, 561; 10.5, 10.3, 10.2 | 281, 309, 291; 14.5, 13.0, 13.4 |
| Files, thick | 345, 319, 333; 35.2, 36.9, 36.2 | 315, 300, 302; 38.3, 39.1, 39.1 | 307, 295, 298; 37.6, 39.0, 38.8 |
| Old | 156, 147, 143; 31.5, 34.4, 34.7 | 202, 171, 187; 14.4, 17.0, 15.6 | 176, 159; 20.2, 21.8 |
| New | 385, 365, 359; 20.4, 21.2, 21.8 | 387, 368, 377; 18.5, 19.6, 19.1 | 247, 222; 23.1, 26.2 |

## Small writes and neighbours, 4ee11c84

In brackets are the rounds with 8633171d, which were cut short.

| Thousands a second on the mount | Old | New |
|---|---|---|
| 4 KiB at random, depth 32 | 46.1, 50.8, 55.2 (45.5) | **42.7, 47.2, 43.7** (44.7, 53.3) |
| 512 bytes, the same | 36.0, 34.7, 32.9 (33.3) | **36.5, 30.9, 29.1** (32.7, 34.7) |
| A log of 4 KiB | 2.51, 2.34, 2.45 (2.49) | 2.49, 2.33, 2.27 (2.51, 2.52) |
| Of 512 bytes | 1.34, 1.33, 1.31 (1.33) | 2.40, 2.40, 2.28 (2.36, 2.61) |
| Of misaligned 4 KiB | 1.23, 1.22, 1.20 (1.19) | 2.18, 2.04, 2.07 (2.14, 2.29) |
| Appends of 10 KiB | 0.883, 0.868, 0.830 (0.902) | 1.17, 1.18, 1.20 (1.27, 1.23) |

| A quiet guest on a socket: its p99 in ms; its neighbour's thousands a second | Old | New |
|---|---|---|
| Alone | 1.30, 1.02, 1.37 | 1.24, 1.04 |
| Beside 4 KiB writes at depth 128 | 1.93, 2.02; 147, 156 | 1.79, 1.84; **109, 138** |
| Beside 1 MiB writes | 3.82, 5.31; 1.51, 1.79 | 6.42, 4.75; 1.82, 1.48 |

| New only | Figures |
|---|---|
| `many-snapshots`, 8633171d, thousands a second | Reads 87.7, 90.9, 86.9, and with no snapshot 85.8, 91.2, 91.0. Overwrites 81.1, 76.5, 78.2, and with none 93.0, 80.2, 80.0 |
| `clone`, 4ee11c84, ms | The snapshot 20.2, 20.0, 19.1. The first clone 43.4, 36.0, 41.2. The slowest request 2.62, 3.41, 5.21, and in calm 2.92, 1.93, 2.36 |

## What went wrong

Our own time limits were too short for four scenarios, which is why some cells have under three rounds. Each new volume first fills its reserve.
No time was left for `storm-failing`, `many-clones`, `night` or `bench/chores.py`. [visits.md](visits.md#numbers) has 1 ms, the mount and an array with no FUA, on 16 hosts.
