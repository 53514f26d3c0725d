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
