# A thread that wakes is cold

**Result.** A quiet first write is 30 to 90 us shorter, by the run. In a single round at full size the number was 0.96, where the build before had 1.13; rounds differ by 0.1. **It misses its 0.90.**

## The problem

A quiet first write runs about 5 us of our code when that is warm, and 110 after a sleep. A library, loaded with `LD_PRELOAD`, noted the time at each system call of the workers and the proxies.
These are medians in us, from 8 cores of a busy machine. All builds ran at the same moment, each with three or four hosts, so they share their noise. Compare within a run only.

| Step | Before | Now |
|---|---|---|
| The proxy wakes, until it rings | 10 | 4.5 |
| The worker wakes | 25 to 40 | the same |
| It maps, logs and frames | 60 | 37 |
| Its one `sendmsg`, of three commands | 25 | 24 |
| It wakes, and receives | 10 | 10 |
| It handles the replies | 23 | 16 |
| The proxy wakes | 30 | mostly beside the last two |
| It interrupts the guest | 2.5 | 2.5 |

In a profile, the first function on each page had ten times the samples of its neighbours: about a microsecond. So had the first touch of each object.
That points to walks of the page tables, which a virtual machine makes twice over. The machine has no counters that could prove it.

## What each change gained

| Change | Gain, us | |
|---|---|---|
| The linker puts the hot functions side by side, and xxHash is inlined | 74 to 58 before the send; 34 to 23 after the reply | Kept. `src/cli/hot_functions.txt` lists them. |
| **A footprint:** a request notes the objects that it uses, and the next prefetches them all as the thread wakes | 57 to 42; 21 to 18 | Kept. With 48 hosts on 32 quiet cores the typical write fell from 807 to 778, in each of two rounds. |
| The worker rings the proxy as soon as replies have come, before it reads them | 15 to 22 of the whole write | Kept, while it helps |
| The proxy rings the worker as soon as it is kicked | 6 | Likewise |
| A mutex that calls no library, and no `malloc` for a record | Not timed apart. With the footprint, 48 became 37, which is the share that the footprint had saved alone. So the gain may be none. | Kept |
| The list and a footprint for quiet files, on the core | 148 to 127 in all | Kept |
| The core looks at all its sessions at the same moments | Not timed | Kept |

An early ring is in vain where threads wake fast, or where a first write's three replies come far apart. So each side keeps score, and soon tries only once in 64 requests.
That also keeps kicks that bring nothing from waking a worker. The proxy waits awake for an announced order for at most 60 us, at its QEMU's cost.

## What failed

| Trial | Result |
|---|---|
| Prefetch the hot code, or load each of its lines | Nothing. Loading 96 KiB took 1.4 us, so code is in a cache: other daemons share it. |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | 59 against 58. I did not check that it got any. |
| Move the next thread to this core, and then ring | Its wake fell from 38 to 16, the move took 8, and the whole write gained nothing. |
| The kick wakes the worker too | 0 to 9. **The trial was flawed:** in a third of the requests the ring had probably moved to another worker. Done right it might save 20, but QEMU's descriptors would be back in the daemon. |

A footprint's arguments must read nothing that another thread changes. Two did, and ThreadSanitizer found them.

## What stands in the way

One round of the storm, with 48 hosts on an aged 200 TiB and 32 quiet cores. The time limit ended the later rounds.

| | Typical write, us | p99 | Own code | Kernel | Wake-ups |
|---|---|---|---|---|---|
| Thick | 688 | 1,340 | 58 | 120 | 3.0 |
| b94ca050 | 856 | 1,520 | 117 | 161 | 4.9 |
| Now | 766 | 1,290 | 90 | 154 | 4.9 |

- **The hop from the proxy to the worker,** 35 to 45 us. A request's header and data can lie anywhere in the guest's memory, so only pinning all of that would let the daemon read them safely.
  `pread` can wait for a page's lock or for swap. An answer alone could go through a pinned used ring, by udmabuf or io_uring, but the early ring has taken half of that gain. None of these was built.
- **37 us before the send.** About five are the prefetch, and the rest is spread thin. Nearly a third is in libc, ISA-L and the vDSO, whose pages cannot be put side by side.
- **Three commands.** Both copies of the record must be durable before the answer. They already leave in one system call with the data.
- The slowest 1% were not traced one by one. By its CPU time the core is awake for about 1% of the time, and a visit must then wait.

## Fresh clones

Their first write takes the same three commands and wake-ups as a hole's. It ran 80 us before the send and 35 after the reply, where a hole's had about 60 and 24.
The rest is more cold code: versions, the promise, and a search of a bitmap bit by bit. That is now in the list and the footprint, and the search skips full words.
The rise from 1.26 to 1.44 probably came with the ring proxies, which the older figure lacked. The second visit remains, and **the regression is not cured:**

| Three rounds of 48 hosts, with no reserve | Typical write, us | p99 | Own code |
|---|---|---|---|
| Thick | 618, 569, 561 | 1,160, 983, 954 | 47 |
| b94ca050 | 836, 791, 840 | 1,650, 1,310, 1,370 | 128 |
| Now | 778, 791, 807 | 1,470, 1,360, 1,340 | 117 |

## When nothing is ready

`storm-unready` has cold maps, no reserve, and a volume that is 99% full. In three rounds its p99 was 1.62, 1.67 and 1.75 ms, against thick's 1.00, 0.93 and 0.95, so **it misses its 1.1.**
No write waited for space. A first write cost 5.6 commands with the claims and zeroing, and the typical one took 791 us against 569.

By arithmetic, over 1% of those writes miss a page of the map, and so take two round trips. A guest's map is read ahead only after its first miss.
It now begins at its first write: [the trace](cold-tail.md) found that 0.7% missed.
