# An answer that waits for a locked page keeps the daemon from ending, and others from writing

Broken: guests go on through a restart, and P12. The restart (T2) and the unmount (T320) are fixed. The rest (T6) is open. Found by a tester.

**How it showed.** After one read into [a locked page](locked-page.md), a restart left the host with no daemon, and calls hung.
With 19,000 more reads behind it, another user's write had no answer.

**Cause.** The thread that answers cannot be killed, so its process keeps its locks and cannot be waited for. The requests behind
it keep their room in the backlog.

**Fix.** The answers to the reads of every user but root are written by `atsfs-answers`, a process that shares the daemon's
memory and has no descriptor but the device. The daemon can end without it. Root is trusted: a worker still sends its answers, and
`atsfs restart` refuses while one of those is stuck.

**What was tried for T6.** Each asynchronous read into a locked page costs either a task that cannot be killed, if it is answered in
any way, or one of the mount's 65,535 places in the kernel, if it is not. So only stopping the user's submissions is a cure.

| Option | Outcome |
|---|---|
| No `FUSE_ASYNC_DIO`, so that callers lock their own pages | Built. It cures the bug: with 200 such reads, no task of ours waited, and a neighbour was served. But `io_submit` then waits for each answer. Reads at depth 32 fell from 17, 19 and 28 thousand a second to 1.2, 1.2 and 1.1. Not kept, since it freezes guests: see below. |
| Refuse the further reads of a user whose answers are stuck | Built. A refusal is an answer: 40 reads left 40 processes that could not be killed. |
| Set that user's reads aside, and take their buffers back | Built at its best, by never answering them, which takes no memory. Behind 19,000 a neighbour was served. Behind 70,000, which are 70 calls, its `write` was served and its asynchronous read hung. Guests are the ones who would hang, and the attack costs no more. Not kept. |
| A process for every stuck answer | Not built: the user could use up the machine's process ids. |
| Kill the caller, or abort that user's FUSE mounts | Not built: they can fork or mount again, and slow swap would bring it on the innocent. |

The trials are in [one patch](../patches/locked-pages-and-asking-reads.patch), each behind a variable of the environment.

**What the flag does to guests.** QEMU 7.2 on Linux 7.3 had a disk on the mount, and was told by its monitor to begin one write that had to wait.
The table says whether the monitor answered within 8 s. The write waited for a stalled array, for a paused source's release after a migration, or for space that a paused peer had. All three gave the same.

| `aio=` | With `FUSE_ASYNC_DIO` | Without |
|---|---|---|
| `native` | At once | No: the main thread is in `io_submit` |
| `io_uring` | At once | No: it is in `io_uring_enter` |
| `threads` | At once (tried only with the stall) | At once |

That thread also serves the guest's other disks and the commands of a migration. So a stalled peer would hold up a guest's own images, and a write that waits for space every other request, against P9.
Ordinary faults would do that to the two engines that the manual recommends, where T6 takes a hostile user. The tests of late asynchronous reads and of an fsync behind a wait for space fail as before without the flag.

**The unmount.** Once the daemon is stopping, a proxy that has not come back for 2 s is killed and left behind, and that user's other reads get no answer. Its buffer is never used again, since nothing
shows that the kernel has copied it. A child then aborts each connection, which fails every call: it may meet the same page, but the daemon does not wait for it.

- The first version only closed the device. The stuck proxy still had it open, so a neighbour's next call hung.
- The second aborted only the mount. A thread of the daemon then stuck in the last close of that user's file export.
- The third aborted only after an answer had stuck. Reads that the daemon had yet to take escaped that in some runs. So every unmount aborts.

A call that stands behind such a read in the kernel's list ends only when the page is free. A file export with such reads delays the unmount by 10 s. Root's own stuck reads still hold it up.

**Test.** `tests/filesystem/test_answer_proxies.py` sees the old daemon stay without the fix, at a restart and at an unmount. `tests/known/test_known_tenants.py` has
the expected failures.

**Cost.** Each read through FUSE by a user other than root has two more wake-ups, or four on a worker. Such a user's 4 KiB reads a
second, by fio on four cores of a busy machine with the array at 200 us, in alternating runs:

| | Depth 1 | Depth 32 |
|---|---|---|
| Before | 1,769, 1,710, 1,385 | 16,549, 18,587, 28,042 |
| After | 1,608, 1,720, 1,314 | 15,040, 15,503, 28,657 |

The fix of the unmount adds a `poll` to each such answer, at no cost that could be measured. On a quiet 32-core machine with default settings, in four alternating runs, 200,000 reads of `qemu-img bench` by the user
`nobody` at depth 32 took 6.53 s before (6.26 to 7.23) and 6.53 s after (6.42 to 6.72). At depth 1, 30,000 took 11.2 to 12.8 s before, and 11.1 to 13.5 s after.

Many busy guests of one user were not measured. A dead daemon's memory stays until its stuck answers end.
