# Small reads in a row, and copies

## The problem

`tar c` reads 10 KiB at a time, and `pvesm export` 4 KiB. A read with no lease took two round trips: the data, and then the lease.
The target was 100 MiB/s.

## The roofline

P3 says that a host which was taken over answers nothing from memory, and that this rests on no clock. A daemon can be paused between
any two reads, and taken over meanwhile. So each read needs a command that was sent after it began. At 200 us that allows 49 MiB/s for tar and
20 for reads of 4 KiB; at 1 ms, 10 and 4. **100 MiB/s cannot be had with P3,** and was not reached.

| | Round trips for a read | |
|---|---:|---|
| The kernel's cache and its reading ahead | about 0 | Not built. It would give `read` the late bytes of W15. |
| Trust the last look at the lease for 50 ms | about 0 | Not built. A stopped clock breaks P3, and a writer could come and go unseen. |
| The data and the lease in one round | 1 | Not built. The array may read the lease first, which breaks P6. |
| Read the data ahead, and the lease for each read | 1 | Chosen. |

The lease then shows both that the host is not fenced, and that no writer has come since before the data was read. Beside a writer nothing
is read ahead. A host keeps at most 16 runs of 256 KiB. Whoever wants more must ask for more at once: `tar -b 2048`, or `atsfs cp`.

## `atsfs cp`

Its buffer was not aligned, so the kernel cut each MiB after 256 pages, and both pieces had a ragged end that went by compare-and-write.

## Measured

The two changes share no path: `atsfs cp` reads whole MiBs, and tar does not use its buffer.

These are single runs of `bench/chores.py` on a machine at load 25 to 55, so only their direction counts.

| MiB/s | Before, 1 ms | After, 1 ms | After, 200 us | The same, at a higher load |
|---|---:|---:|---:|---:|
| `tar c` | 3.7 | 6.5 | 12.5 | 5.7 |
| `dd` of 4 KiB | 1.5 | 2.7 | 5.3 | 4.4 |
| `atsfs cp` onto the volume | 555 | 1,147 | 1,260 | 379 |
| within it | 311 | 787 | 938 | 280 |
| out of it | 711 | 1,224 | 1,303 | 328 |
| The bare LUN's writes, on one session | | 908 | 868 | |
| The same on four, as a host has | | | | 1,142 |

One session was too kind a comparison, so the script now uses four. With that a copy made 0.33 of the bare LUN, and 0.44 in a run at 1 ms
and load 65 (714 and 1,617 MiB/s). The target is 0.7.

## 32 MiB at a time

Eight threads kept 8 MiB under way, against the bare LUN's 32. Three runs of each on a busy machine gave medians of 1,013, 1,209 and 1,567 MiB/s with 8, 16 and 32 threads.
These are [alternating rounds](pools-and-listings.md#a-listing-of-sizes) at 1 ms:

| MiB/s | 8 threads | 32 threads |
|---|---|---|
| Onto the volume | 1,289, 1,203, 1,265 | 1,656, 1,470, 1,610 |
| Within it | 926, 831, 894 | 1,147, 1,164, 1,235 |
| Out of it, into one file on tmpfs | 1,321, 1,375, 1,231 | 1,268, 1,288, 1,362 |
| The bare LUN's writes | 2,848, 2,868, 2,793 | 2,920, 2,612, 3,153 |
| Its reads | 2,258, 2,259, 2,522 | 2,191, 2,153, 2,213 |

So an import went from 0.44 of the bare LUN to 0.55, and **still misses 0.7.** The top entry of its profile is in the SAN, whose writers take turns within each 16 MiB.
A copy writes one run of blocks, and the bare LUN's benchmark four. More threads were not tried.

**We went back to eight threads.** Guests come first, and 32 threads tripled a quiet guest's p99 to make a copy a quarter faster. `copier_threads` is the whole change.

**A quiet guest pays** (D124). At 200 us its p99 beside a copy was 5.4, 5.4 and 8.7 ms, and is 10.1, 20.8 and 16.6. The second build's turn probably met another chore's busiest time.
Three alternating rounds on a shared machine gave 5.5, 6.9 and 7.0 against 9.5, 13.1 and 8.7, with copies 57% faster.
