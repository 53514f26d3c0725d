# A ring proxy that takes requests by itself

**Result.** A lone request on a socket takes nine system calls and four sleeps, in its worker and its proxy together. With the worker's flat path, 16 guests make 1.3 to 1.5 times
thick's reads. **The number is 1.24, and misses its 0.90.** A quarter of thick's p99 is the price of the proxy, and no way of waking it lowered that.

## The problem

[The ring proxies](tenants-apart.md) served calls: take, copy, answer. A lone request made three round trips between two processes, and a busy
socket [lost half of its rate](cost-of-ring-proxies.md). The proxies must stay, since a QEMU can make any access to its memory last for ever.

## Options

Only the last was built.

| Option | |
|---|---|
| Map the memory of root's QEMUs in the daemon | It weakens P12 for most hosts, and the benchmark would measure a path that tenants lack. |
| Have the daemon touch guest memory without blocking | tmpfs has no `RWF_NOWAIT`, and a fault waits for a punch before userfaultfd hears of it. |
| One pool of buffers that all proxies map | It needs no trimming, but each proxy would see every tenant's data. |
| Give the proxy credits, and let it decide what may start | The limits would live in two processes, and a cap could take effect only after the credits were spent. |
| **The proxy offers requests, and the worker starts them when it may** | The limits stay where they were. A stop must put the other offers back, which a ring could already do. |

## The design

The proxy waits on the kicks, and sends the interrupts. It shares a *hatch* with the daemon: a memory file with one *channel* for each worker that
serves the guest. A channel has a queue of *offers* to the worker, and one of *orders* from it. Each side rings the other's eventfd only if that sleeps.

- A ring is routed to a channel by a call from the core. Nothing travels with it, so the code that moved queues and their requests between threads is gone.
- A request of up to 128 KiB gets its pages on the *stage* from the proxy, which copies a write's data there before it offers that. The stage grows on demand from 16 to 512 KiB.
- Other requests get a piece of the *arena* from the worker, within [the lanes' bounds](export-memory.md). The array's socket reads and writes that piece, so a large request is copied once less than before.
- The daemon touches each page of the hatch first. Otherwise it would be charged to the QEMU, and could be in swap when the core needed it.
- The daemon no longer writes to a guest's eventfd, so the watchdog for those writes is gone. A QEMU that fills its counter stops only its own proxy.

## What each change gained

All figures are from a virtual machine with 32 EPYC cores, at 200 us unless stated. Each is the median of three alternating rounds, with the worst in brackets. Ratios are to thick in the same round.
They come from a harness that lets variants of one build take turns, on an empty volume. Differences of under 0.1 are noise.

| | The number | Typical write, us | Reads | Overwrites | 1 MiB reads | 1 MiB growth |
|---|---|---|---|---|---|---|
| Calls to the proxy, from [the benchmark itself](where-the-time-goes.md) | 1.85 | 1,260 | 0.45 | 0.56 | | |
| **Channels,** before the worker's flat path | 1.30 (1.39) | 840; thick 590 | 0.75 (0.75) | 0.90 (0.85) | 0.68 (0.63) | 0.66 (0.60) |
| That, on eight sessions | | | 0.81 (0.81) | 0.96 (0.95) | 0.88 (0.82) | 0.86 (0.78) |
| Channels and the flat path | 1.24 (2.01), in five rounds | 893; thick 672 | 1.17 (1.16) | 1.54 (1.38) | 0.98 (0.85) | 0.82 (0.71) |

The array's threads polled in the first and the last row, and not in the others. The hypervisor stole up to 5% of the time.

### Polling under load

A proxy with eight requests running looks for work for a while before it sleeps. These are thousands of requests a second, and the proxy's CPU time for each in us.

| | 16 guests read | They overwrite | Their first writes | One guest, 100 us | The same, four queues |
|---|---|---|---|---|---|
| Thick | 576 | 474 | 414 | 63 | 82 |
| It sleeps at once | 671; 5.1 | 718; 4.8 | 400; 4.8 | 119; 2.3 | 266; 1.8 |
| It polls for 100 us | 757; 8.6 | 755; 8.3 | 407; 8.2 | 148; 6.4 | 409; 2.4 |
| For 400 us | 799; 13.5 | 810; 12.2 | 357; 18.5 | 142; 6.5 | 398; 2.4 |
| For 100 us, without yielding its core | 635; 10.1 | 664; 9.7 | 361; 9.0 | 137; 6.7 | 398; 2.4 |

The longer window gains on reads, but its worst round gained nothing, and the p99 rose from 1.6 to 2.3 ms. So the proxy polls for 200 us, which lies between the two that were measured.
It does so only from 20,000 requests a second, since on a slow array each look would be wasted. On a machine with no idle core, a proxy that yielded while it waited had about twice the median of one that slept, in a rough run.
So it rests for 50 ms once it has lost its core. The QEMU's cgroup pays for the polling.

## What failed: cheaper wake-ups

A quiet request wakes the proxy twice. I expected those two waits to decide the number, and to vanish if they overlapped with something. They did not.
[The patch](patches/waking-a-proxy.patch) is against 1ccdff87. The two halves of the table are two runs.

| | The number | Typical write, us | CPU us: the daemon; the proxy |
|---|---|---|---|
| Thick | 1 | 590 | 136 |
| Channels | 1.30 (1.39) | 840 | 216; 72 |
| The kick wakes the worker too, which waits for the offer | 1.31 (1.40) | 831 | 246; 65 |
| The proxy polls while the array has the request | 1.46 (1.84) | 848 | 203; 409 |
| It sleeps for 200 us of that, and then polls | 1.47 (1.61) | 901 | 226; 184 |
| The worker moves the proxy to its own core before it rings | 1.33 (1.42) | 844 | 221; 70 |
| Each does that to the other | 1.33 (1.45) | 819 | 215; 71 |
| | | | |
| Channels | 1.30 (1.33) | 913 | 235; 79 |
| The kick wakes both, and the proxy polls | 1.41 (1.44) | 885 | 245; 411 |
| The kick wakes both, and the proxy is moved | 1.34 (1.35) | 893 | 267; 68 |

The likely cause is that 40 polling proxies take from the others what they save. Moving a thread costs as much as the wake-up, and it took 40% off a guest with four queues.
A database at depth 1 gained nothing from a proxy that polls after an answer. One that never sleeps took it from 0.95 to 1.12, for a whole core, and was left out.

## What stands in the way of the number

[An unsafe build](patches/no-proxy.patch), against d7f8c012, runs the proxy's code on the worker. It breaks P12, and shows what that promise costs.

| Five rounds | The number | Typical write, us | p99, us | CPU us |
|---|---|---|---|---|
| Thick | 1 | 672 | 1,270 | 158 |
| With the proxy | 1.24 (2.01) | 893 | 1,507 | 213 and 79 |
| With none | 0.99 (1.13) | 725 | 1,237 | 206 |

So the proxy costs 170 us of a typical write. By a rough profile, half of its own time is the kernel's, for waking the next thread and for switching to it. It makes only four system calls, of which two are its sleeps.
Even with no proxy the number would miss its target. The worker's profile is flat: a quarter is waking and switching, and no function of ours has over 2%.

One idea is left, and was not built. A write's answer needs only a few stores into the used ring. If the daemon had those pages pinned, it could answer with no proxy, and save one wake-up of the two.

## File exports

A busy file export reaches the worker's flat path through `GuestDisk::submit`, and keeps its own coroutines. Sixteen guests make 1.65 (1.63) times the reads of thick's FUSE export, and 1.77 (1.70) times its overwrites.
Its connection is now watched directly, which saves an `epoll_ctl` for each sleep, and a lone request is sent before the read that finds no second.

A quiet one is still served by the core. [A patch](patches/quiet-files-on-workers.patch) against abe63364 moves it to a worker. The one run that compared them had a quarter of its time stolen, so it proves little.

| | The number | Typical write, us | CPU us |
|---|---|---|---|
| Thick | 1 | 1,032 | 227 |
| On the core, reading on before it sends | 1.20 (2.82) | 1,237 | 332 |
| **On the core, sending first** | 0.95 (1.43) | 1,139 | 309 |
| Moved to a worker when it is in use | 1.73 (2.04) | 1,090 | 275 |
| Always on one of three workers | 4.08 (4.38) | 1,917 | 343 |

The move lowered the median and the CPU time, but not the tail, so it was left out. It may be that the move itself is slow, since it faults in a MiB and may open a session. That was not traced.

## What it costs

Up to 64 offers of a capped guest are in the inflight table before they start, so a daemon that follows a crash runs those without waiting for the cap.

At first a channel had at most 1,024 requests, so that its queue of orders could not overflow. An independent test showed that so many writes which wait for space then
kept out the discard that would have freed some. Now only its rings bound a guest, and orders that find their queue full wait in a list.
