# The FUSE front end: one thread, no kernel cache, and batches

**Result.** We read `/dev/fuse` ourselves, in batches on the event loop, and let the kernel cache no names, attributes or data. It
holds, but for busy guests, who now get [several readers](fuse-readers.md), and for mappings and `sendfile`, whose
[pages are cached for a moment](page-cache.md).

**The problem.** Stock QEMU needs a file, so every guest request crosses `/dev/fuse`. The core is
single-threaded so that it can be simulated, and any host may change any name or byte, so nothing
that the kernel remembers can be trusted.

**What we chose.** libfuse's low-level API only parses requests. We read `/dev/fuse` ourselves, on
the event loop, and each request becomes a coroutine. A large write keeps the buffer that it arrived in.
Every file is `direct_io`, and every timeout is zero. Under `strace`, a 4 KiB write at depth 32 cost
the front end one `read` and one `writev`, with no `getxattr` or `getattr` beside it.

We did not build libfuse's own threaded loop, which would add two hand-offs between threads to each
request, nor kernel caching with invalidation, which needs a message that hosts cannot send each
other.

## Measurements

At 359c287: fio, 4 KiB random overwrites of one file, runs of 2 s with the variants taking turns.
The machine was overloaded (load average 80 on 32 cores), so only large ratios mean anything.
Medians, with the range.

How to read `/dev/fuse`, with no added latency and five runs each:

| | Depth 1, writes/s | Depth 32, writes/s | Depth 32, daemon CPU for each |
|---|---|---|---|
| **Wait, then read up to 64 requests** | 8,031 (5,458-14,475) | 42,230 (40,440-56,053) | 15.5 us (12.0-16.6) |
| A chain of `async_read_some` ([patch](patches/fuse-front-end-read-chain.patch) against 359c287) | 7,250 (3,603-7,330) | 26,110 (23,268-27,713) | 30.3 us (28.4-33.3) |

The guess was that the chain would win at depth 1, because Asio's `async_wait` costs an `epoll_ctl`
each time. No gain showed through the noise, and at depth 32 the chain doubles the cost, probably
because the loop then goes round once for each request.

What to ask of the kernel, with 2 ms at the array and three runs each, in writes/s:

| | 32 threads, synchronous | libaio, depth 32 |
|---|---|---|
| **Parallel direct writes, `max_background` 4096** | 8,327 | 9,162 |
| Without parallel direct writes | 372 | 9,631 |
| With the default `max_background` of 12 | 8,547 | 4,074 |

So both are needed, each for one of QEMU's `aio` modes. Debian's libfuse 3.14.0 cannot set the first,
so we lay out the answer to an open ourselves.

## What went wrong

- **close() waited for the array when it had nothing to say.** At first every FLUSH of a writable
  file published the map. The first run of the demo hung for good: it had a file open on a stalled
  host and started a program to end the stall. A child closes its inherited descriptors before it
  executes, and each close is a FLUSH. Now an opening publishes only if it has changed something
  since it last did.
- **The metrics server held up every exit.** prometheus-cpp's own server has threads, and ending a
  lab with metrics on took 2.3 s. An exiting daemon keeps its lock, so that would have been added to
  each upgrade under a running guest. Metrics are now answered on the event loop, by the server that
  the control socket already had; the library only formats them.

## `atsfs cp` is an ordinary program

A copy must never appear half done. One way was to copy inside the daemon, by a control command. The
other was `O_TMPFILE` and `linkat`, which libfuse 3.14 does not know. But the kernel lays that
request out as a create whose name is "/", so the front end relabels it. `atsfs cp` then needs no
privilege and no protocol, and the same code exports to ext4.

Later, busy guests got [several readers](fuse-readers.md).
