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
waits. It cannot tell for AIO and io_uring. There `O_APPEND` means an append, and a write that may be either
is refused until `fstat` has corrected the kernel.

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
  us. On the event loop, any user could have stopped the heartbeat so. A thread reads it, and we give up after 1 s.
- A worker of io_uring shows the registers of whatever call made it. Its instruction pointer is 0.
- The first design queued every write behind any that was queued. The queue moves one place for each turn of
  the event loop, which reads up to 64 requests, so a busy guest might never have left it. Now writes queue
  only while one is in doubt.

## What can still go wrong

Both need another host to have changed the size while the file was open here, and AIO or io_uring.

- `RWF_NOAPPEND` at exactly the old size is taken for an append.
- `RWF_APPEND` is taken for a plain write if it races with a `stat` on this host. To refuse it we would have to
  refuse a migrated guest's write at its image's old size.

## Durability

`syncfs` reaches only virtiofs, so files that were closed must already be durable. They were: close()
checkpoints, and the checkpoint flushes even after a plain overwrite. A test with a power cut now holds
that. The same test lost a `copy_file_range` and a punched hole under `O_DSYNC`, whose requests carry no flags.
