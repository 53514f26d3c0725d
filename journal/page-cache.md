# The kernel's page cache stays empty

**The problem.** Every file is `direct_io`, and we believed that this kept the kernel's cache out. It
does so for `read` and `write` only. `sendfile` returned old data 2.5 s after a peer's write and close, and
went on succeeding after a delete and after a fence.

## Who reads through the cache

From `fs/fuse/file.c` of 6.1 and of later kernels, and tried on 6.1 and 7.3:

| Route | 6.1 | 7.3, as we ran it |
|---|---|---|
| `sendfile`, `splice` | direct | **cached**, unless the descriptor has `O_DIRECT`. That came in 6.5; a later patch undoes it |
| Private `mmap`, and so exec | **cached** | **cached** |
| `posix_fadvise`, `readahead` | **fill the cache** | **fill the cache** |
| Loop devices, AIO, io_uring | direct | direct |
| The fallback of `copy_file_range` | a splice, but only if we answer `EOPNOTSUPP` or `EXDEV`, which we do not | likewise |

A request to fill the cache can be told from every other read: it names no lock owner. It cannot be told
whether a mapping or a splice is behind it, and pages that one brought in serve the other.

## The options

1. **Refuse every read into the cache.** Nothing can then be stale, whatever the daemon does next.
2. **Serve it, and have the kernel drop the pages a moment later.** Every program goes on working. But
   the dropping needs a daemon that runs. One that is stopped or dead with pages out leaves them for good,
   and that is just the host that gets taken over.

We chose the first. The error is `EINVAL`, which is the one on which callers of `sendfile` fall back to
`read`; a test shows BusyBox doing so. The mount is `noexec`, so that exec fails in a way that people know.

**The price.** `mmap` sends us no request, so a private mapping cannot be refused at the call. It gets
`SIGBUS` at its first access, and the daemon logs why. QEMU maps the file behind `-initrd`, which must
therefore lie elsewhere. Disks, CD images and flash go through its block layer, which reads.

## What remains

The kernel also remembers a file's size, and ends a splice or an asynchronous read there without asking
us. The caller sees an early end of file, never wrong bytes. [appends.md](appends.md) says why we cannot
correct that size.
