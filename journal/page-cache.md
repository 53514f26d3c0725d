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
2. **Serve it, and have the kernel drop the pages 100 ms later** ([patch](page-cache-drop-later.patch) against
   0ff1a4b). Every program goes on working, and while the daemon ran, `sendfile` followed a peer's write. Then we
   paused the daemon just after a read. Eight seconds later, with a stale window of three, `sendfile` still returned
   the old bytes, and it did so again after the daemon was killed. That is just the host that gets taken over.

We chose the first. The error is `EINVAL`, which is the one on which callers of `sendfile` fall back to
`read`; a test shows BusyBox doing so. The mount is `noexec`, so that exec fails in a way that people know.

**The price.** `mmap` sends us no request, so a private mapping cannot be refused at the call. It gets
`SIGBUS` at its first access, and the daemon logs why. QEMU maps the file behind `-initrd`, which must
therefore lie elsewhere. Disks, CD images and flash go through its block layer, which reads.

## The size is a cache too

The kernel ends an asynchronous read, a splice and a copy at the size that it remembers, without asking us. A reader
with io_uring never saw what a peer appended. We had documented that; with locks that cross hosts it would have
lost data, for a program that locks, reads to the end and writes back.

FUSE has no notice of a new size, and an invalidation only makes the next `stat` ask. But `FUSE_NOTIFY_STORE` raises
the size to the end of what is stored. Storing the true last byte would make its page valid whenever that byte
starts the page. So we pass a null pointer: the kernel raises the size first, and then fails to fetch the byte.
A test on both kernels holds that order. The daemon looks twice a second at each open file that it has no lease on,
which costs two reads, and once when it grants a lock.

After a fence or a delete, such a read went on returning 0. Now the size is raised past the largest file, so every read reaches us
and gets its error. That is done only while no descriptor here is usable: `lseek` reads the size a moment after our answer.

The notice locks a page, and no signal ends that wait. A review held a page's read back, by setting the connection's `max_background` to 0,
and killed the daemon. Its sending thread stayed, so the process never ended, and kept its host's lock from any successor. A child
process now sends each notice. Not built: a child that calls `stat` instead. It could never hang, but needs a path, and the kernel may drop the answer.

## What remains

- The daemon and its keeper may both be killed while a notice waits. Its sender then keeps the connection open, and
  the mount waits until `umount -f`.
- A paused daemon tells the kernel nothing, so an asynchronous read at the end returns 0 until it runs again.
