# The fourth and last independent check

A fourth tester, who did not read `src/`, listed the [promises](../../docs/reference.md) and those of the user documents, added
to [the history checker](../../tests/history/README.md) what [the third check](third-check.md) lacked, and recorded what
clients sent and got back, through FUSE and vhost-user-blk, at 48 hosts under faults. All of its runs are below.

## Verdict

**Of three full hours, two passed and one was red.** None shows a lost, stale or foreign byte, a block in two
files, a second writer or a late write, in 6.2 million reads under 9,809 faults. The red one has five reports of one
incident: a fenced host was slow to rejoin. 5f51686 fixes that, and **a fourth full hour, of the red seed on that final code, has no report**.

| Seed | 620001 | 620002 | 620013 |
|---|---|---|---|
| Commit | a9f22b8 | a9f22b8 | 234d2d7 |
| Paths, window | 2, 10 s | 1, 15 s | 2, 10 s |
| Besides | | full, reordering | like LIO, `--shared-images 5` |
| Entries, without the errands' | 8,158,727 | 3,955,141 | 9,225,180 |
| Faults | 3,369 | 2,893 | 3,547 |
| P1, P6: reads checked | 2,365,229 | 1,173,830 | 2,619,156 |
| P1: fsyncs | 990,169 | 420,396 | 1,105,149 |
| P1: synced appends | 140,657 | 122,600 | 148,187 |
| P1: attributes read | 230,806 | 200,590 | 241,687 |
| P2: clean checks in use | 222 | 237 | 266 |
| P3: keys preempted | 1,964 | 796 | 1,882 |
| P3: late writes stopped | 3,191 | 1,875 | 2,490 |
| P3: calls on a failed handle | 625,305 | 547,257 | 664,861 |
| P4: handoffs | 3,337 | 1,242 | 3,936 |
| P4: leases by a lock | 12,110 | 6,069 | 13,564 |
| P4: exports migrated | 1,870 | 731 | 2,186 |
| P4: stale guests tried | 747 | 283 | 854 |
| P4: read-only guests' writes tried | 2,767 | 1,312 | 3,775 |
| P5: images taken from the dead | 3,229 | 3,085 | 3,145 |
| P5: refusals judged | 63,010 | 51,968 | 67,829 |
| P7: ENOSPC judged | 13 | 16 | 13 |
| P7: per mille filled in the end | 999 | 999 | 999 |
| P8: errors with a cause | 74,292 | 93,261 | 73,208 |
| P10: listings | 142,862 | 105,690 | 150,754 |
| P10: contested names | 989 | 932 | 1,029 |
| P10: names made in a race with rmdir | 642 | 484 | 681 |
| Copies compared | 214 | 0 | 238 |
| Holders that `ls` named | 18,452 | 20,091 | 24,258 |
| Restarts that an export outlived | 642 | 521 | 747 |
| ... that ended it, for a listed reason | 87 | 123 | 74 |
| **Verdict** | passed | **red**: 5, G | passed |

P9 and a reader's lag were judged for every request, and have no count of their own.

```text
python3 tests/history run DIR --small-files 1 --hosts 48 --exports 1 --migrating-guests 6 --shared-images 4 --compound-faults 100 --growth-gib 2 \
    --size-gib 24 --fault-gap 1.2 --pace 0.05 --calm 30 --seconds 3600 --paths P --stale-window W --seed N
```

*Full* is `--fill 0.9 --region-size 16M`, and *reordering* is `--latency 100us-2ms`. *Like LIO* is an array with
`--reservations name --lio-preemption --no-fua --no-unmap-zeroes --silent-aborts`. The first two each had an
8-core machine. The third was run with the same checker, on ten cores of a shared machine.

**The code changed three times after the first two began:** a818961 (timed fencing only), 234d2d7 (a read no longer
queues behind a write that waits for a lease) and 5f51686 (one constant). The checker did not change.

## Finding G

In 620002, h24 stalled for 34 s and was taken over. As its stall ended the array was dead, for 19 s; then it worked
for 3 s; then all hosts were stalled for 18 s. h24 was by then trying to rejoin every 5 s, and missed the gap. Calls on
its mount each waited 10 s and failed with EIO, and five began more than two windows after its own fault (P8).

The tester blamed the check, which allows for a restarted host that an outage keeps out but not for a fenced one.
We blamed the system, since the runbook says that a fenced host rejoins once it can reach the array. So the
system was fixed, and tries every second. With no gap between the outages, the check would blame a host that could do nothing.

**The same seed on 5f51686**, on twelve cores of a shared machine: the incident came again, and h24
joined 0.8 s into the gap. None of the 34 checks, run side by side on the whole hour's record, has a report:
997,077 reads and 315,954 fsyncs under 2,869 faults, 1,643 late writes stopped, 982 handoffs and 106 ENOSPC.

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
| 620003 | a818961 | 48, under 1 | like LIO; started by mistake on a commit that had been replaced | stopped, and not judged |

Of a group of like reports only the first few were traced. The test's mistakes were both in its new parts:

1. It took a note in an inbox for an image, and the check of holders crashed on the name.
2. The librarian lent images that it had shrunk, and its guests read past the end of the disk.

## Not checked

- A real array; kernel block devices; real QEMU and libvirt; timed fencing; hosts on separate machines,
  which the third check had on an older commit. The middle three have tests of their own.
- Media errors, garbage in torn sectors and a thin array that is full, which only the simulation has.
- Volumes over 24 GiB, and a full fleet's rate of requests.
- P7's EAGAIN, and ENOSPC under load: even the full hour had no EAGAIN, and only three ENOSPC more than the final
  fill always brings. That fill is the sharp test.
- Short delays. P9 is held to 60% of a window, and not within a window of a fault of the array.
- A write that the array is carrying out as it is killed is not in its log. A later read would still show it.
- A dead export is excused if another host's write to its image overlaps the failure, though that write may
  have got in only because the export had died.
- Write-through, paused guests and resizing on exports; `handoff --cancel`; the enforcement of modes;
  `--repair`; metrics; and what `status` and `events` print.
