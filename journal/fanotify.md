# Asking the daemon before the kernel answers a read by itself

**Result.** Not built. A listener for fanotify's `FAN_ACCESS_PERM` does cure late asynchronous reads and late `sendfile`, but no way was found to keep it from guests.

**The problem.** The kernel [ends an asynchronous read at the size that it remembers](bugs/asynchronous-read-at-an-old-end.md), and [serves cached pages](bugs/cached-pages-outlast-a-pause.md), without asking.
[A review](reviews/refuting-the-incurable.md) showed that it does ask such a listener. It proposed to mark a file only while this host has no lease on it, so that guests would pay nothing.

**The trial** is [a script](patches/fanotify_trial.py), with a listener that lets every read go at once. It ran once on Linux 7.3, with an array that answers in 1 ms, on a busy machine.

| A read of 4 KiB | Milliseconds, three times | With the listener stopped |
|---|---|---|
| The file is not marked | 2.6, 2.7, 3.0 | |
| It was marked after it was opened | 3.1, 3.3, 2.7 | It returns: the listener is never asked |
| It was marked before it was opened | 6.2, 5.0, 5.0 | It waits |
| The same, through a descriptor that has written, and so has the lease | | It waits |

- **A mark must be there before the open.** The kernel decides that once for each descriptor, before it sends us the `OPEN`. So when we learn who the caller is, or lose the lease, it is too late. Every file would have to be marked from the start.
- **A mark belongs to an inode, not to a descriptor.** While it is there, a guest pays for each read and hangs with the listener. It could be lifted for the holder of a lease.
  But a migration's target, and an overlay with no locks, read with none, as the programs that need the cure do. And a backup beside a running guest would have no cure.
- **Each event opens the file** for the listener, which is a round of requests to the daemon. That doubled a read's time before the listener had done anything.
- **A listener that ends lets every waiting read go** (by reading), and one that is killed within that open cannot end until a daemon answers. So it would have to be a third process, kept across restarts like the keeper.
- A private mapping would be no better off, and that needs no system call.

**Another way for the asynchronous read,** which [was built and not kept](bugs/asynchronous-read-at-an-old-end.md). A descriptor that is opened without `FOPEN_DIRECT_IO` has the kernel ask for the size before a read beyond it. That could be given to readers with `O_DIRECT`.
But `fcntl` can clear that flag unseen, and then a plain `read` would be served from the cache. From Linux 6.9 on, such an open also makes a guest's writes to that inode take turns.
