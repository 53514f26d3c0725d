# The memory of requests on the mount

**Result.** The daemon stops reading the kernel's queue at 136 MiB of requests that wait for the array, and sets aside those that wait for
anything else. It refuses one only beyond `--waiting-memory`, the largest user first. This holds; [the first bounds](#the-first-bounds-failed-guests) did not.

**The problem.** An outside review showed three ways to break P9 and P12. A user who could only read took the daemon to
5.4 GiB with asynchronous reads, since each had its buffer from the start. Every open directory kept a whole listing. And
4,096 requests that waited for space used up the kernel's `max_background`, which is for the whole mount, so that
every other image stopped.

## The sum

| Part | MiB | Bound by |
|---|---|---|
| The program and its libraries, which are locked | 28 | |
| Requests that have been read, with their data, their coroutines, and idle buffers | 138 | `Backlog`, `KeptRequests` |
| Map cache of 24, and a checkpoint's copy of half of it | 38 | `MapCache`; it was 128 |
| Unflushed writes | 32 | `UnflushedLog`; it was 64 |
| Buffers of reads; of copies | 12; 4 | `BufferPool` |
| Listings | 2 | `Listings` |

That is 254. The cache still maps some 6 TiB. Each worker adds 4 MiB to it, and so 6 to the sum, out of its own 32. A file `unflushed` that an earlier version made keeps its size, because its
entries lie where that size put them.

## Reads

A read needs no memory until its turn comes, so it waits in a `FairRoom`: a line for each party, and whoever holds least
goes next. The obvious place for that wait is the front end. But a read with no lease may then wait for a stalled writer with its buffer, and
twelve such reads would stop all others. So the core asks for the buffer (`LateBuffer`), once it has a map to read by. The buffer is
the daemon's own, which also saves such a read its second copy.

The first `FairRoom` broke ties by a request's arrival. Its unit test showed a newcomer waiting 101 turns behind eight
older floods. Ties now go by when the line was last served.

## Writes

The kernel has one queue, and the only way past a write is to take its data. 125 guests with 128 writes of a MiB have
16 GiB. So "bounded memory", "no error" and "no delay to others" cannot all hold, and the question is what gives way when.

| Option | Against it |
|---|---|
| Only stop reading | One file that waits for space stops the mount. |
| Only refuse | QEMU hands `EAGAIN` to the guest unless it uses io_uring, and a slow array would be enough to cause it. |
| Answer `ENOSPC`, or a short write, which QEMU takes for that | The guest pauses, but P7 says that this means a full volume. |
| No `FUSE_CAP_ASYNC_DIO` | Every guest with native AIO has depth 1. |
| Drop the data, and have it again by `FUSE_NOTIFY_RESEND` | It needs Linux 6.9, and resends every request of the mount. |
| Spill to a local disk | The only one that keeps all three. But guests' data lands on the host's disk, and that disk can hang or fill. |
| **Stop reading, and refuse only what no guest would send** | Below. |

Only the last was built. The daemon stops reading at 136 MiB. The data then waits in its caller's own pages.

That is right only while waiting makes room. Our first version guessed when it would not: if for a second after a good heartbeat no
image had a command at the array, a party with 131 MiB was taken to wait for space. That stopped the mount for a second or two, and for
good if several parties shared the room, which broke P9. A promise outranks the memory target. So now, whenever there is no room, the
daemon asks each file whether it waits for a peer or for space that no free region has, and sets those requests aside.

What is set aside can only be bounded by refusing. Beyond the bound a party may have as much as is left of a further eighth, so the largest are
refused first and a newcomer finds room. An overwrite is never refused for that, since it does not wait.

A party is a file that QEMU has locked or that root writes, an opening that root reads, or else a user.

### The first bounds failed guests

We had guessed what "no guest would send": 131 MiB for one party, 2,048 requests for one file, and a GiB in all. But a virtio queue has 256
entries, not 128. One guest with 256 writes of a MiB that waited for a takeover got `EAGAIN` at once, and so did four capped guests with no fault
at all. We had protected 1 GiB of a host that has hundreds, at the price of I/O errors in guests.

So the three bounds and their four verdicts became one bound and one question. It is a sixteenth of the host's memory by default: 120 full queues of the
largest writes, on 512 GiB. The kernel allows a mount 65,535 asynchronous requests, so their number has the same rule, from 56,000.

A capped write is no longer held at all. It is made at once, its data is dropped, and its answer waits: 1,000 of a MiB take 7 MiB where they took
a GiB. The price is that the array sees one queue's worth ahead of the cap. Appends had always been treated so, and their special case went.
Our first version still took a capped file for held up as a whole, and so took in and refused writes that waited only for the array. Now each request that waits for its cap says so itself.

### A small write took 12.5 KiB

We had counted 11, and a test with 16,000 writes of 4 KiB that wait for space came within 0.1% of its bound, and then failed. By `smaps`, 8 KiB were its buffer, whose header had
a page to itself so that the data began on one. The other 4.4 were a dozen coroutine frames, where we had counted 3. What varied was how many came by a worker, which adds four frames.

No frame has over 560 bytes, so halving them meant flattening the write path. Instead a request of up to 4 KiB now goes to a packed buffer of 4.5 KiB, and
the backlog counts 4.5 KiB of heap. That load peaks at 174 MiB, where it took 230. The price is a new version of the saved state.

The program's libraries are locked whole. OpenSSL, for CHAP's MD5, and libsystemd, for one datagram, took 8 of its 20 MiB. It now has Nettle, and sends the datagram itself.

## The kernel's limit

It must be above what the daemon holds. But whatever it allows beyond that can stand in the kernel's queue before a neighbour's
request: 32 GiB of writes, with a limit of 32,768. So `KernelWindow` sets it, through fusectl, to what the daemon holds plus 512,
and at least 1,024. A daemon that is not root cannot, and says so. Our first version wrote the number with `pwrite`, which that
file refuses, and a neighbour waited 9.8 s behind 6,000 writes.

## Before and after

The peak in MiB, in `tests/filesystem/test_floods.py` or a longer run of the same load:

| Load | Before | After |
|---|---|---|
| 1,500 reads of a MiB | 1,493 | under 64 |
| 5,120 such reads that wait for a stalled writer | 4,955 | under 96 |
| 1,500 writes of a MiB | 1,518 | under 176 |
| 12 copies during a stall | 123 | under 64 |

With eight workers that all take part (`ATSFS_EAGER_WORKERS=1`), most of these loads peak 8 to 40 MiB higher, and one 69: each worker has its own
buffers for reads. The tests' bounds left that out, and five failed so. Those with a neighbour that reads now allow for it.

The deepest flood needs more than half of the machine's `fs.aio-max-nr`. Beside a second run its caller died in `io_setup`, so it now waits for room.

## Still wrong

- A neighbour waits behind up to 1,024 writes of a deep flood, which may be a GiB.
- The two listings that are being made are not in the sum. One of 65,000 long names takes about 25 MiB for that moment.
- Nor are open files, which only their users' limits bound. Exports have [a bound of their own](export-memory.md).

## The frames grew again

Quotas, the tables of qcow2, waits that give way and mending each added a little to a write's coroutines: about 1.4 KiB in all. The backlog still counted
4.5 KiB, so 16,000 writes in a stall peaked at 192 MiB, where c9a541fd took 165 and the test allows 186. It now counts 6 KiB. Flattening the write path would
win that back.

No constant could be right, since a request that is under way takes far more than one that waits. [Now only about a thousand are](bugs/a-flood-outgrew-the-memory-bound.md).
