# The fourth and last independent check

A fourth tester, who did not read `src/`, listed the promises of the design and the user documents, added
to [the history checker](../tests/history/README.md) what [the third check](third-check.md) lacked, and recorded what
clients sent and got back, through FUSE and vhost-user-blk, at 48 hosts under faults. All of its runs are below.

## Verdict

The two hours on a9f22b8 are still running.

## What was added

| Promise | Workload | It went red on |
|---|---|---|
| P4: a successor's name holds, whatever becomes of the source | A courier hands off, plainly or with `--name-only`, and one time in five has its own host evicted within 100 ms. A third host then writes, locks or deletes | the system before 7faad9a, in three runs |
| An export outlives a daemon that dies while it resends or joins | Two ordeals that hold the host's writes and kill it then | the system before f3168a3, 23 times in 70 s |
| A read-only export keeps writers off, and cannot write | A librarian lends an image to up to three hosts, and a fourth tries to write it | doctored records |
| P6 for whole blocks, which are not zeroed first | A streamer has four writes of about a MiB in flight, by either front end. Another host reads them all | doctored records, as before: the check is the old one |
| Only an empty directory is removed | rmdir races with a create or a mkdir inside | doctored records |
| Modes and access times are durable, and reads change neither | chmod and utimensat on files that other hosts append to | doctored records |
| `atsfs ls` names the holder | It runs every 10 s | a doctored record |

Someone who did not write them checked these three changes to what existed.

- **The array's log** lost its last 20 ms at a kill, and once a fence with them. With `--audit-at-once`, which
  the checker now sets, each line is written before its command is answered. It was first made the only
  way, which was less code, but 48 busy sessions then made 49,000 to 59,000 writes a second where they had made 79,000 to
  97,000 (two rounds of a second, on a busy machine). So it is an option, and benchmarks are as they were.
- **The excuse for a dead export** no longer covers a reset, a lost connection, a paused array, a daemon that
  dies while joining, a restart that the guest has outlived, or a power cut that it has since flushed past.
  One clause became wider: "silent for a window" adds up the host's faults from the kill to the failure.
- **An attribute's value may repeat**, as modes do. For values that do not, the check is the same.

## Earlier runs

The commit is the system's. The checker was the newest that there was.

| Seed | Commit | Hosts, minutes | Besides | Reports |
|---|---|---|---|---|
| 610001 | 207c288 | 40, 9 | the third tester's workloads | none |
| 610002 | 0c53dc1 | 24, 3 | | 35: **handoffs** (the third check's E), and mistake 2. Mistake 1 stopped the first judging |
| 610003 | 932d230 | 48, 5.5 | | 4: **handoffs** |
| 610004 | 932d230 | 32, 7 | full, reordering | 2: **handoffs** |
| 610005 | 932d230 | 10, 2 | meant for the new ordeals, which found no room in its schedule | none |
| 610007 | 932d230 | 8, 1 | only the new ordeals | 23: **dead exports** (the third check's C) |
| 610007 | f3168a3 | 8, 1 | the same, on the fix | none; exports outlived 73 restarts |
| 610006 | f3168a3 | 40, 8 | has the fix to handoffs too | none |
| 610009 | d6c6e7a | 36, 9 | like LIO | none |
| 610010 | d6c6e7a | 48, 12 | full, reordering | none |
| 610011 | b3e0802 | 32, 7.5 | | none |

Of a group of like reports only the first few were traced. The test's mistakes were both in its new parts:

1. It took a note in an inbox for an image, and the check of holders crashed on the name.
2. The librarian lent images that it had shrunk, and its guests read past the end of the disk.

## Not checked

- A real array; kernel block devices; real QEMU and libvirt; timed fencing; hosts on separate machines,
  which the third check had on an older commit. The middle three have tests of their own.
- Media errors, garbage in torn sectors and a thin array that is full, which only the simulation has.
- Volumes over 24 GiB, and the design's rate of requests.
- Short delays. P9 is held to 60% of a window, and not within a window of a fault of the array.
- A write that the array is carrying out as it is killed is not in its log. A later read would still show it.
- A dead export is excused if another host's write to its image overlaps the failure, though that write may
  have got in only because the export had died.
- Write-through, paused guests and resizing on exports; `handoff --cancel`; the enforcement of modes;
  `--repair`; metrics; and what `status` and `events` print.
