# Where an append goes

**The problem.** The kernel turns an append into a write at the size that it last heard of. It does not ask
first, and it does not say that the write was an append. The request has only the descriptor's flags.
We used to send everything from an `O_APPEND` descriptor to the true end, and everything else where the
kernel said. That was wrong three times:

- A large asynchronous append comes as many pieces at once, which overtook each other while the first
  waited for the lease.
- `RWF_APPEND` looks like a plain write, so it overwrote what a peer had appended.
- `RWF_NOAPPEND` looks like an append.

Reading the kernel showed a fourth, and the worst. When an asynchronous write past the end fails, the kernel
truncates the file to the size that it remembers. A write with a bad pointer, of which we never hear,
cut off what a peer had written and closed. The request is the same as that of `ftruncate`.

## The rule

A change goes where the kernel says, **unless that is a size which the kernel may have and the file has
not**. Only then does it matter which system call it was, and `/proc/TID/syscall` tells us while the caller
waits. For AIO we read the batch in the caller's memory, since `io_submit` waits for a write that extends the file. It cannot tell
for io_uring. There a write that may be either is refused.

So a host that is alone with a file always obeys the kernel, and the pieces of its appends run in parallel.

A guest's overwrite pays for a hash lookup and a few comparisons, and for no command or system call. With fio at
depth 32, medians of seven runs of 1 s, it took 7.3 us of the daemon's time (5.9-8.0) against 6.4 (5.6-7.9) with
the rule taken out. Reads, whose code was the same in both, took 8.7 against 8.1. The machine's load average was
190, so this shows only that there is no large cost.

## What we did not choose

- **Refuse every write at an outdated size**, and do without `/proc`. But a program that opens an empty file,
  waits for its turn and writes at 0 does just that, and is far more common than `RWF_APPEND`.
- **Rely on correcting the kernel's size.** We [raise it for readers](page-cache.md), but cannot lower it, and that
  comes too late for the write that takes the lease.
- **Keep one guess at the kernel's size.** The kernel drops an answer to `stat` that races with a write, and
  applies the others a little after we send them. So we keep a few sizes; as a rule there is one.

## Traps on the way

- Reading `/proc/TID/syscall` waits for that process's exec, and an exec closes descriptors, which waits for
  us. On the event loop, any user could have stopped the heartbeat so. A thread reads it, and we give up after 5 s.
- A worker of io_uring shows the registers of whatever call made it. Its instruction pointer is 0.
- The first design queued every write behind any that was queued. The queue moves one place for each turn of
  the event loop, which reads up to 64 requests, so a busy guest might never have left it. Now writes queue
  only while one is in doubt.

## What a review found

- **The kernel's truncate waits for the lease too**, and we judged it afterwards. A `stat` during that wait, whose answer the
  kernel drops, made us think that the kernel had the true size, and a peer's closed data was cut off. It is now judged as it arrives, like a write.
- **An append's second piece can start at an old size** while its first has yet to move the end. It was taken for a new append and
  sent to the end, over the first. The true end now counts the writes that are under way.
- **`O_APPEND` was taken to mean an append** when the call was unknown, which misplaced `RWF_NOAPPEND` at the old size. That is now refused
  on kernels that have the flag. The price is `EBUSY` for an io_uring append in the half second after a peer's growth, or after a shrink.
- A 32-bit caller was unknown. Its call numbers are unambiguous, because the 64-bit calls of those numbers neither write nor truncate.

## An answer to `stat` proves nothing

We used to take a hidden write for a plain one once a `stat` had been told the true size. But the kernel may drop that answer, and may
have placed an append just before it. A test holds such an append in a page fault for as long as it likes, and it overwrote a peer's data every time.
A plain write after `fstat` shows us the same two requests, so one of the two has to be refused or misplaced.

| Option | Against it |
|---|---|
| Believe the answer after some time | A page fault has no bound. |
| Refuse at every size that the file once had | For good, and a guest would get an I/O error. |
| Take the inode's lock ourselves, as a barrier | The daemon would have to open its own files, and `lseek` sends its `stat` under that lock. |
| **Refuse, and drop the size on proof** | A program that calls `fstat` and writes at the old size by io_uring is refused once. |

The proofs are these. A notice raises the kernel's size before it returns, and makes the kernel drop older answers.

- **A write at that very size.** We send a notice before we answer it. If the kernel had that size, the write extended the file and
  holds the inode's lock until our answer, so the next append is placed after the notice. If it had not, no append is placed there.
- **The only open of the file**, also after a notice. No write can be under way.
- **A truncate**, which holds the lock and whose outcome the kernel always takes. No notice lowers a size, so this is the proof after a
  shrink. The kernel sends one by itself after a refused asynchronous write past its end.

A slow `stat` could also bring a size from before our tenure, after we had compared the sizes. So under a lease an answer takes its size as it is sent.

A host that is alone with a file is never refused, since whichever size its kernel has is right. Nor is a holder of QEMU's lock: QEMU never
appends, and a migrated guest does overwrite the cluster at its image's old size.

## An AIO write that nobody waits for

Once the kernel has heard of a peer's growth, a write at the old size extends nothing. So `io_submit` returns at once, and the flags are gone.
What `/proc` then shows is some later call. We drew two wrong conclusions from it:

- **A caller that has gone on to wait made no append**, since an append extends the file. But the kernel reads its size twice, to place an append
  and to decide whether to wait. If a notice or a `stat` raises it in between, the append returns at once, and would overwrite a peer's data.
  That comes from reading the kernel. We cannot provoke it.
- **A caller that is in an append sent this write.** A plain AIO write, followed at once by an append, was moved to the end. A test does that every time.

| Option | Against it |
|---|---|
| Compare the call's length or data with the request's | Records of one size, from one buffer, are common. An append names no offset. |
| Doubt only descriptors with `O_DIRECT` | Newer kernels serve AIO asynchronously without it. |
| Believe no call once the size may have risen | A shell's `>>` would fail whenever it raced with a `stat`. |
| **Believe a call only if its caller had to wait** | A program with a ring is refused once at an old size, even in a synchronous write. |

It had to wait if the write ends past every size that the kernel may have as it arrives, or if the process has no ring of AIO or io_uring in `/proc/TID/maps`.
Otherwise we refuse. The refusal drops the old size, so the retry passes. A call's later pieces share the fate of its first.

A refused write of several pieces can still be carried out in part, though never over a peer's data: a piece that starts exactly at the true end
is written, and a notice between two pieces can have only the later one refused.

Two gaps remain, both from reading. An append that raced as above passes for plain if a plain write at the same old size overtakes it on the way to us,
and so drops that size. And we do not see a ring that is being destroyed, or one of io_uring that lies in the program's own memory. The second matters only for a write that
no worker of io_uring makes.

## Durability

`syncfs` reaches only virtiofs, so files that were closed must already be durable. They were: close()
checkpoints, and the checkpoint flushes even after a plain overwrite. A test with a power cut now holds
that. The same test lost a `copy_file_range` and a punched hole under `O_DSYNC`, whose requests carry no flags.
