# Cached pages are served, and dropped soon after

**Result.** Reads into the kernel's page cache are served, and their pages are dropped within a moment, by the keeper and by the
daemon. This holds; our first choice, which was to refuse them, did not.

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
| `copy_file_range` to another volume | a splice | a splice |

A request to fill the cache can be told from every other read: it names no lock owner. It cannot be told
whether a mapping or a splice is behind it, and pages that one brought in serve the other.

## The options

1. **Refuse every read into the cache**, with `EINVAL`. Nothing can then be stale, whatever the daemon does next. We shipped this, and guessed that it would cost
   only QEMU's `-initrd`, since callers of `sendfile` fall back on `read`. But `mmap` sends us no request, so it could not be refused at the call: QEMU with an ELF
   `-kernel` died of `SIGBUS` too, as did `git init`. nginx has no fallback, and served an empty ISO. A copy between two volumes failed. No test ran such programs, and now one does.
2. **Serve it, and have the daemon drop the pages 100 ms later** ([patch](patches/page-cache-drop-later.patch) against
   0ff1a4b). Every program goes on working. But we paused the daemon just after a read, and eight seconds later, with a stale window of three, `sendfile` still returned
   the old bytes. That is just the host that gets taken over.
3. **Serve it, and have the keeper drop them too.** It already holds `/dev/fuse`, and runs while the daemon is paused or dead. Once the pages are gone, the reader waits for the daemon like any other.

We chose the third. Pages stay only while both processes are stopped, and no guest's disk is read this way.

| Who drops | What | When |
|---|---|---|
| The keeper | The pages of each read, which the daemon names in a pipe before it answers | 100 to 200 ms later |
| The daemon | All that it has served | Twice a second, so it needs no word back from the keeper, and survives its death |
| The daemon | What a change has touched, in every inode of the file | Before the answer, unless it is a guest's |
| The daemon | The whole file | Before it grants a lock other than QEMU's |
| The kernel | The whole file | At each open |

At 200 us, on a machine with a load average of 160, a file of 256 MiB was read at 284 MiB/s by `sendfile`, 231 through a mapping, and 222 by `read` of 128 KiB.
A write of 4 KiB took 0.24 ms, or 2.2 ms over a cached page. A file with no cached pages pays one atomic load for each write, and a guest's disk not even that.
Random writes of 4 KiB at depth 32 cost the daemon 8.0 us each (7.1-10.2, six runs), against 8.9 (5.9-10.9) before this and the [new rule for appends](appends.md): no difference that we could see.

## Traps on the way

- **A drop waits for a page that is being read**, so one of the whole file would stop at the first page that a paused daemon owes. The keeper drops only what was answered.
  But such a page can have been dropped and asked for again. With one drop for each read, on 16 threads, that kept the rest of the read, and sixteen such kept everything: a test leaves 200 stale pages so.
  Now each drop is of one page, and when none has ended for 2 ms the threads are doubled. Not built: `posix_fadvise`, which skips a locked page, but a mapped one too.
  And the daemon sweeps only what it has answered, or on a slow array each page would go as it arrived.
- **A short answer is the end of the file** to the kernel, which fills the page with zeros. If the size then rises, a mapping shows zeros that the file never had.
  So the last page is dropped before a notice of growth, and an answer that ends before the kernel's size is read again from a new view.
- **A short answer also lowers the kernel's size**, unseen. If a peer then restored the size, an append landed on its data. Such an answer now makes the [inode old](appends.md).
- **Linux 6.1 drops no page at a direct write**, and no kernel drops those of another inode of the same file. Hence the drop before the answer.

## The size is a cache too

The kernel ends an asynchronous read, a splice and a copy at the size that it remembers, without asking us. A reader
with io_uring never saw what a peer appended. We had documented that; with locks that cross hosts it would have
lost data, for a program that locks, reads to the end and writes back.

FUSE has no notice of a new size, and an invalidation only makes the next `stat` ask. But `FUSE_NOTIFY_STORE` raises
the size to the end of what is stored. Storing the true last byte would make its page valid whenever that byte
starts the page. So we pass a null pointer: the kernel raises the size first, and then fails to fetch the byte.
A test on both kernels holds that order. The daemon looks twice a second at each open file that it has no lease on,
which costs two reads, and once when it grants a lock.

We took an answer to `fstat` to do the same. But the kernel keeps nothing of an answer that a notice, a write or another answer has overtaken, although its caller sees the new size.
When the keeper dropped a page just then, `sendfile` ended early, and went on doing so, since we believed that the kernel had been told. A loop of append, `fstat` and `sendfile` met that
within 400 rounds in six runs of six. Now only a notice counts, and one precedes such an answer: none in 15,000 rounds. The price is one child process for an `fstat` that finds foreign growth.
Notices go one at a time, so it also waits for any other file's. `ls -l` and `du` pay nothing: their lookup gives a grown file a new inode, which nobody has open.
An exported file gets only the notice within half a second: a notice makes the kernel drop the answer, and there it checks each open by that.

After a fence or a delete, such a read went on returning 0. Now the size is raised past the largest file, so every read reaches us
and gets its error. That is done only while no descriptor here is usable: `lseek` reads the size a moment after our answer.

The notice locks a page, and no signal ends that wait. A review held a page's read back, by setting the connection's `max_background` to 0,
and killed the daemon. Its sending thread stayed, so the process never ended, and kept its host's lock from any successor. A child
process now sends each notice. Not built: a child that calls `stat` instead. It could never hang, but needs a path, and the kernel may drop the answer.

## What remains

- The daemon and its keeper may both be killed while a notice waits. Its sender then keeps the connection open, and
  the mount waits until `umount -f`.
- Found by reading, and not provoked: once the refresher is stopping, `raise` sends nothing, but the connection is marked as stopping only later, and `refuse` goes by `told`.
  So a node can be renewed on an answer alone. If the kernel dropped that, the next append lands at the old end. Each renewal should ask for `heard == size` instead.
- An `fstat` that waits for a notice is not counted in `awaited_notices`. Enough of them to fill the mount's table would keep out the read that the notice waits for.
- A guest's write reaches a mapping of its disk a moment late, where the kernel does not drop the page itself.
- Since Linux 6.6 the kernel itself makes a write wait for a page of the same inode that is being read. Only somebody who maps or sends a running guest's disk can cause that.
- The keeper's threads are [bounded](../README.md#known-issues). An open or a lock still shows nothing older.
- A paused daemon tells the kernel nothing, so an asynchronous read at the end returns 0 until it runs again.
