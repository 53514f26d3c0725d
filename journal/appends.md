# Where an append goes

**Result.** When another host changes a file's size, the kernel's inode for it becomes old, and a write through it that could be a misplaced
append is asked for again with `EINTR`, unless it is QEMU's and of whole sectors. Nobody reads a caller's system call or its buffers, and no write is moved. This holds;
[the first rule](#the-first-rule-ask-the-caller) did not.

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

- The next open of the file gets a new inode, whose size is true. So a host that is alone with a file is never refused.
- Through an old inode we [raise the kernel's size](page-cache.md), and answer `EINTR`. An append then comes back at the true end, so
  whatever comes back with the same offset and bytes is no append.
- A write that starts below every size that the kernel may have is no append either. That covers a raw image.
- No notice lowers a size. While the file is shorter than some size that the kernel may have, the answer is `EBUSY`. QEMU's whole sectors are [asked for again](#what-else-we-tried) even then.
- An inode is current again once the kernel has taken the true size under the inode's lock, which an append holds from when it is placed until it
  has been sent. We know of two such moments: an `ftruncate`, and `lseek(SEEK_END)`, the only `GETATTR` that names a descriptor.
- Neither moment counts if a thousand requests may have been out, nor a seek after a shrink, unless it is QEMU's. We know QEMU by [its executable](bugs/append-by-an-impostor.md).

A guest's overwrite pays for a hash lookup and two comparisons.

One look at the caller has come back. After a resume, an `ftruncate` through a current inode may be the kernel's own, and got `EINTR`. Now a child reads `/proc/TID/syscall`, which touches none of the caller's memory.
If that shows `ftruncate` with the same size, it is carried out. Any other answer, or none, keeps the `EINTR`.

## The first rule: ask the caller

A write at a size that the kernel might have, and the file had not, was judged by `/proc/TID/syscall`, by the batch of AIO in the caller's memory,
and by whether `/proc/TID/maps` showed a ring. That took 906 lines, kept several guesses at the kernel's size, and needed a new proof after each review.

It also let any user make the daemon unkillable. The user put an `iocb` on a page of a FUSE mount of its own, which never answered, and no signal ends
that wait. We had put the reading on a thread and given up on it after 5 s, and thought that enough. But a process ends only with its last thread, so the next
restart hung every guest on the host.

| Two hosts, one file | Ask the caller | Ask again |
|---|---|---|
| 1,000 random calls through long-lived descriptors: wrong | 0 | 0 |
| The same: refused with `EBUSY`, after a peer's shrink | 4 | 97 |
| `echo >>` in a loop on both: lines refused, of 200 | 0 | 31, or 3 when they rest 0.1 s |

That is the price. It falls on shells, which do not repeat a call after `EINTR`, and on programs that write on after a peer has cut their file.

## What else we tried

- **Refuse every old descriptor.** It broke `atsfs handoff`, SQLite, and data that follows a lock.
- **Old for good**, as our first prototype had it. A QEMU that takes no locks opens a qcow2 image, which then grows on the source. Every later write would get `EINTR`
  once, which `aio=native` hands to the guest. Hence the `lseek`, which QEMU makes when it opens an image and again when it activates it.
  A history then met a shrink, so QEMU's seek counts after one too.
- **Trust all of QEMU's writes**, since it never uses `RWF_APPEND`. But any program can take its name or its lock, and one that did overwrote a peer's data at the first try.
- **Trust none of them**, since its seek makes the inode current. But a fence can undo a qcow2 image's last growth, and QEMU does not seek at `cont`. A resumed guest with
  `aio=native` then got `EINTR` for every cluster that it added and wrote again, for good. So did one whose image was extended behind it.
- **Trust only those with `O_DIRECT`**, since QEMU's other engines repeat a write. But with `aio=io_uring`, QEMU 7.2 once hung for good at the `EINTR`, while the daemon was idle.
  So its whole sectors are trusted, which are all that a guest writes, and its first `EINTR` for anything else counts as its seek.
- **`EBUSY` after a shrink for QEMU too**, until it seeks. A history's guest, which only locks, was refused under its own lock. So it is asked again: we raise the kernel's size to
  the most that it may have, and a byte beyond if the write starts just there. An append then comes back where no sector starts, and gets the `EBUSY`.
- **Believe an answer to `stat`.** The kernel may drop it, and may have placed an append just before it. A test holds such an append in a page fault
  for as long as it likes.
- Not built: **take the lease at open.** A migration's target opens its console log while the source still writes it.
- Not built: **doubt only the sizes that the kernel was told.** In a migration it is told a new one twice a second, and each starts a cluster that the guest may overwrite.

## Traps on the way

- The pieces of an asynchronous append arrive together. When the peer had added exactly a MiB, the first was interrupted and the second, at the true end, was written.
  A piece now shares the fate of the one before it, and they are judged in the kernel's order, although they wait for the lease side by side.
  We first knew a piece by its being nearly a MiB long. But the kernel cuts a vector after 256 parts, however short, and a review so left half an append in the file.
- A write waits for the lease, and an `lseek` does not. So a later `lseek` made the inode current under a write that had yet to be judged. Now it does not.
- The notice needs the file's last page. With 136 MiB of writes waiting for it, the daemon stopped reading, and so never took that page's read: any user could hang the
  mount for good. Such writes are now [set aside](request-memory.md), and refused beyond the bound.
- Before Linux 6.9 a process is known by its start time, and `/proc/PID/stat` waits for an exec. A caller of the mount cannot exec, but an export's peer can. A child reads
  that one, and the peer is turned away after 2 s.
- Two answers with a growing file's size can cross. Taking the later, smaller one for a shrink would have given a migrated guest `EBUSY`. So a shrink is no event,
  but a comparison with the greatest size seen.
- The kernel reads its size twice, to place an asynchronous append and to decide whether to wait for it. If the size rises in between, the append lets go of the lock before we have it.
  If the kernel has also just reached `max_background`, it holds the append back, and a seek or a plain write at that offset can overtake it and vouch for it. We could not provoke
  two races of nanoseconds at once, so the tests hold the two rules that answer it: the bytes must match, and a seek in a crowd does not count. The limit cannot be put out of reach, for it is 65,535 at most.
  Not built: waiting until the crowd has gone, which capped guests can put off for ever.
- Two inodes of one file have two locks. While a change through one may move the end, the other is not current.
- A size that is too great is no safer than one that is too small: [the false size](bugs/false-size-after-a-resume.md) of a fenced file cost a guest its data.

## What remains

- A guest that we do not know for one can get `EBUSY` past the end of an image that *shrank* between the target's start and the switchover.
- QEMU's seek is believed. The kernel drops our answer to it if, say, an asynchronous read ends meanwhile, and does not tell us.
  To go on doubting the old size would refuse a qcow2 image that shrank during its migration and grows again. To doubt a seek in a crowd would refuse a guest that arrives on a busy host.
- An append that was overtaken by its own thread's plain write of the very same bytes, at the offset where it was placed, was taken for that write's repetition. [No longer](bugs/append-passes-for-a-repetition.md).

## Durability

`syncfs` reaches only virtiofs, so files that were closed must already be durable. They were: close()
checkpoints, and the checkpoint flushes even after a plain overwrite. A test with a power cut now holds
that. The same test lost a `copy_file_range` and a punched hole under `O_DSYNC`, whose requests carry no flags.

## What a program sees, in full

**A descriptor that was open while another host changed the file's size** cannot tell us whether a write is an append.
So a write or an `ftruncate` through it may do nothing and fail with `EINTR`: never a write at the true end, or below
every size that the file has had since. The same call works when it is repeated, on a very busy mount perhaps several times. Most programs repeat it, but not a shell's `>>`. If
the file has shrunk, or the mount has had a thousand requests out for 10 s, the error is `EBUSY`. Both end when you open the file again (a file export, once nobody has it open for
writing), `EBUSY` ends when you get a lock
(other than QEMU's), and `EINTR` ends at an `lseek` to the end.
A guest gets neither: QEMU's writes of whole sectors are trusted, if we know it by its executable and it has sought the true end,
and its others get only `EINTR`, at which it repeats them. A write of over 1 MiB is judged piece by piece, so its first
pieces may be made: the call then returns a short count, but an asynchronous one returns only the error.
