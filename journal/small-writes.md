# Writes to part of a page

**Result.** The compare-and-writes of one request go side by side. A host has 8 in flight on any array, and up to 64 on one that answers them within 10 ms.

**The problem.** Once QEMU [no longer widens a small write](bugs/qemu-widens-a-small-write.md), a guest whose partition begins at sector 63 needs two reads and
eight compare-and-writes for each 4 KiB. Those went one after another, and an image had at most four such writes under way. That cap is there because an array may
run its compare-and-writes one at a time, with heartbeats in the same queue.

These are overwrites a second, by `qemu-img bench` with `cache=none`, at 200 us. Each is a median of three on a machine whose load was about 100, so they are rough.
The first and last columns come from two alternating rounds. The middle one is from an earlier run, in which the first column's cells were 1,050, 7,576, 743 and 8,475.

| | QEMU widens | In series | Side by side |
|---|---|---|---|
| 512 bytes, one at a time | 1,314; 1,468 | 1,211 | 1,214; 1,739 |
| 512 bytes, 16 at a time | 5,181; 3,597 | 6,061 | 18,519; 13,889 |
| 4 KiB at sector 63, one at a time | 1,083; 1,015 | 252 | 1,721; 1,629 |
| 4 KiB at sector 63, 16 at a time | 5,181; 6,098 | 865 | 8,065; 6,579 |

The count is surer: such a write takes two round trips and not ten, which `a_misaligned_page_takes_two_round_trips` holds.

| Option | Verdict |
|---|---|
| Side by side, within the old cap | Not built. Eight commands through a window of four still leave half a write for each round trip. |
| A larger fixed cap | Not built. With 64 for each of 120 hosts, an array that takes 1 ms for each would keep a heartbeat waiting for 7.7 s. |
| One command for several sectors | Not built. Our SAN takes only one sector, which is all that we demand of an array, so the other way would be needed too. |
| One window that follows the latency, half of it for each image | Dropped before it ran. An image that stuck with half of a wide window would fill it once it had narrowed. |
| Eight places as before, and extra ones that nobody waits for | Chosen. An answer that took T with N in flight allows N x 10 ms / T. It widens by one with each answer, narrows at once, and is forgotten after a second. |

So 120 hosts that all do this on an array that runs one at a time queue 1.2 s of work, unless the old eight already took longer.

**SCST's deadlock** needs a read that overlaps a compare-and-write. A page is still locked against its own host's reads, and a sector is read again only after its own comparison has returned.

## A series of small writes needs no read

A log, a text file, `tar` and `savevm` each begin a write where the last one ended. Each took a read and then its comparisons. A comparison needs only a guess,
since a wrong one fails and is followed by the read. These are round trips for each write, held by `a_series_of_small_writes_takes_one_round_trip_each`; all rows but the last are arithmetic.

| Guess | A log of sectors | 10 KiB at a time | Lengths that vary, into new space |
|---|---|---|---|
| None | 2 | 2 | 2 |
| What the series has written, and the rest of that page | 1.125 | 1.5 | 2 |
| And the page that a write of the same length would end in, read beside this write | 1 | 1 | 2 |
| **And zeros, once a page was found to end in zeros** | under 1.1 | under 1.1 | 1 (not tested) |

Only a series guesses. A worker's overwrite does not tell the core, so a guess for any remembered page would cost a guest that mixes sizes three round trips for two.

**An append still takes two,** since its size is recorded only after its data has landed. Sending both together would show zeros after a crash, which was a bug once.
A record with the data's checksum, like a promise, could do it in one. That was not built.

`savevm` of a 256 MiB guest at 1 ms, medians of three on a machine at load 35: 12.8 s with `cache=writeback`, and 16.3 s with `cache=none`, where `loadvm` took 9.2 and 8.3.
c9a541fd took 28.4 and 8.3 s on another day. So the first misses its quarter, and the second has become slower since QEMU stopped widening: it now reads a sector itself, and then appends part of a page.

**LIO's one lock** is `--compare-lock-time` in the SAN. With 1 ms, and six hosts that each have 256 comparisons to make at once, no heartbeat was 0.3 s late.

## `savevm`, traced

It makes 2,050 appends. qcow2 pads each piece of 128 KiB to the end of its cluster, and the next piece goes over that padding. Two things cost round trips.

- **The series broke at every second write,** which begins where the last one began. That now continues it, and a series also remembers the last sector of a whole page.
- **The window narrowed at every burst.** The first answer had only itself in flight, so it allowed nine, and a larger burst then went in two waves.
  Now only an answer that took over 10 ms narrows it. One that proves less than the width does not keep that from being forgotten.

| Round trips in series, by the array's audit | `cache=writeback` | `cache=none` |
|---|---:|---:|
| Before | 7,260 | 9,030 |
| The series alone | 4,930 | 6,990 |
| And the window | 4,010 | 6,260 |
| Seconds before, in [alternating rounds](pools-and-listings.md#a-listing-of-sizes) | 10.2, 10.3, 10.0 | 12.9, 14.5, 14.6 |
| Seconds after | 6.2, 6.5, 6.3 | 11.2, 11.1, 11.3 |

The runs with `cache=none` probably met another chore's busiest time. On a shared machine they took 11.0 to 12.2 s before, and 7.9 to 8.9 after.
What is left is two for each append, and with no cache QEMU's own read of a sector.

Appends were left at two. To answer before the size is recorded would lose an answered write at a restart or a resume, and a record with a checksum needs a new feature of the format.
