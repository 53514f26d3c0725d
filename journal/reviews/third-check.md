# The third independent check

This is as it was written then. [The fourth check](final-check.md) came after the fixes to C, E, F and
mistake 11, and "final" below means final at that time.

A third tester, who did not read `src/`, listed the [promises](../../docs/reference.md) and those of the user documents,
added what [the history checker](../../tests/history/README.md) lacked, and recorded what clients sent
and got back, through FUSE and vhost-user-blk, at 48 hosts under faults. Every long run is below.

## Verdict

**Of the four final hours, one passed and three were red.** The three shorter runs on later commits
passed, as did a run on 48 separate machines and a million simulated seeds on the final core.

No final run shows a lost, stale or foreign byte, a block in two files, a second writer or a late write,
in 10.6 million reads under 14,358 faults. The 14 reports are two false alarms of `atsfs check` on a volume
in use (finding D), two handoffs that a third host got into as their source was evicted (E), and ten errors
after a real fence that the checker could not see (mistake 11). **No hour was run after D's fix, and E was fixed only later.**

## The final runs

| Seed | 520011 | 520012 | 520013 | 520004 | 520021 | 520022 | 520031 |
|---|---|---|---|---|---|---|---|
| Commit | 31f6571 | 31f6571 | 31f6571 | 31f6571 | 06d799e | 06d799e | 51e8840 |
| Minutes | 60 | 60 | 60 | 60 | 38 | 38 | 20 |
| Paths, window | 2, 10 s | 1, 15 s | 2, 15 s | 2, 10 s | 2, 10 s | 1, 15 s | 2, 10 s |
| Besides | | reordering | full | like LIO | | reordering | like LIO |
| Entries, without the errands' | 7,954,911 | 7,090,488 | 3,590,222 | 7,393,154 | 5,266,786 | 4,308,387 | 2,045,457 |
| Faults | 2,720 | 2,417 | 2,511 | 2,732 | 1,701 | 1,479 | 798 |
| P1, P6: reads checked | 2,251,584 | 1,991,544 | 1,053,067 | 2,064,430 | 1,486,848 | 1,213,557 | 563,938 |
| P1: fsyncs | 992,821 | 898,289 | 358,507 | 894,160 | 661,270 | 544,524 | 243,870 |
| P1: synced appends | 144,811 | 128,882 | 137,862 | 137,210 | 93,464 | 77,076 | 45,587 |
| P2: clean checks in use | 239 | 242 | 266 | 210 | 161 | 151 | 980 |
| P3: keys preempted | 1,493 | 759 | 1,193 | 1,336 | 980 | 429 | 388 |
| P3: late writes stopped | 1,684 | 1,148 | 842 | 766 | 1,031 | 569 | 248 |
| P3: calls on a failed handle | 629,120 | 571,595 | 605,075 | 578,381 | 391,442 | 329,677 | 163,533 |
| P4: handoffs | 2,105 | 1,787 | 770 | 1,939 | 1,371 | 1,161 | 491 |
| P4: exports migrated | 1,958 | 1,369 | 779 | 1,694 | 1,309 | 862 | 647 |
| P4: stale guests tried | 774 | 542 | 315 | 705 | 522 | 367 | 244 |
| P5: images taken from the dead | 2,484 | 2,417 | 2,336 | 2,400 | 1,578 | 1,408 | 711 |
| P5: refusals judged | 59,534 | 50,654 | 61,257 | 57,893 | 38,486 | 29,926 | 17,308 |
| P7: ENOSPC judged | 13 | 13 | 247 | 13 | 13 | 13 | 13 |
| P7: per mille filled in the end | 999 | 999 | 999 | 999 | 999 | 999 | 999 |
| P8: errors with a cause | 63,050 | 78,545 | 78,092 | 65,948 | 39,924 | 51,803 | 13,924 |
| P10: listings | 143,898 | 125,972 | 119,247 | 137,088 | 93,677 | 75,287 | 39,071 |
| P10: contested names | 999 | 973 | 974 | 996 | 634 | 575 | 307 |
| Restarts that an export outlived | 378 | 320 | 353 | 371 | 204 | 194 | 120 |
| ... that ended it, for a listed reason | 67 | 85 | 70 | 105 | 49 | 56 | 40 |
| **Verdict** | **red**: 1, D | **red**: 1, E | passed | **red**: D, E, and 10 of mistake 11 | passed | passed | passed |

P9 and a reader's lag were judged for every request, and have no count of their own. The hours were judged
by the checker of their commit, without the fix of mistake 9.

Each ran alone on an 8-core machine, against the simulated array with a volatile cache:

```text
python3 tests/history run DIR --small-files 1 --hosts 48 --exports 1 --migrating-guests 6 --compound-faults 100 --growth-gib 2 \
    --size-gib 24 --fault-gap 1.2 --pace 0.05 --calm 30 --seconds 3600 --paths P --stale-window W --seed N
```

The shorter ones had ordeals in proportion. *Reordering* is `--latency 100us-2ms` with bursts of 40
hosts. *Full* is `--fill 0.9 --region-size 16M`. *Like LIO* is an array with `--reservations name
--lio-preemption --no-fua --no-unmap-zeroes --silent-aborts`. Seed 520031 had `--pace 0.07`, and ran
`atsfs check` without a pause.

**The hours are not of the last commit.** 06d799e changed a few lines of the read path three minutes
after they began, and the tester saw that too late for another hour. 51e8840 changed only `atsfs check`.

**48 separate machines**, on 06d799e, seed 530001, ten minutes: **passed**, by the first checker (the
errands and tours need one machine). 1,251,187 entries, 359,655 reads, 163,236 fsyncs, 64 fences and 51
late writes stopped. Besides the seeded faults, machines really lost power: two hosts singly, 12
together, the array, and then everything. Others were frozen, the array's among them, or cut off both
ways or one way, and 11 clocks were set wrong by up to 42 hours.

## Simulation

| Commit | Seeds | Red |
|---|---|---|
| 6ef8356, a trial | 300,000, from 2,000,001 | none |
| ed18a08 | 1,300,000, from 3,000,001 | 3533728 (P9) and 1503024349 (P5). The system was fixed ([bugs.md](bugs.md)) |
| 31f6571 | 1,211,000, from 4,000,001 | 4398553 and 504012744. The nemesis held a command after the faults had ended; fc448b8 changes no check |
| **fc448b8**, whose core is final | **1,001,000**, from 6,000,001 | **none**, and the four above pass |

A fifth or so of each came from the harsher ranges, at the same place after 500 million, a billion and 1.5 billion.

## Findings

| | What the record showed | What became of it |
|---|---|---|
| A | An export died at a restart if one start in between had failed to log in | Fixed in 725c0e4 |
| B | Reads and discards waited up to 157 s behind a write that waited for a dead host's space (P9, P7) | Fixed inside atsfs. What waits for the kernel's inode lock still does, and **P9 was narrowed** to say so |
| C | An export dies if its daemon is killed just after a reset of the LUN or a lost connection | **Not fixed.** docs/guests.md now lists it, and the check follows that |
| D | `atsfs check` of the volume in use reported a bad name that no client met and no later check found | A flaw that can do this was fixed in 51e8840. That it was the cause is inferred, not proven |
| E | A third host took an image although `atsfs handoff` had succeeded. The source was evicted at that moment (P4) | At first only written into P4. [Fixed since](../handoff-and-takeover.md). The check is unchanged, and these runs stay red |
| F | A migration's stale target is let in if its guest has never made a request. It was refused before d08fa71 | At first the test's guest was made to carry its rings along. [Fixed since](../export-lease.md#the-targets-that-still-got-in), and guests of both kinds now migrate |

None of them lost a saved write or gave an image two writers. Also seen, and within the promises: with
fewer free regions than hosts and some ten hosts in trouble at a time, first writes waited a median of
5.6 s and up to 67 s (1,981 waits of over 3 s, seed 410003). And `atsfs exports` calls a waiting target
*refused* when its own host was fenced, where *dead* would be truer.

## Earlier runs

All at 48 hosts. From 410005 on they were also trials of the new workloads, and most reports were the test's own.

| Seed | Commit | Minutes | Reports, as first judged |
|---|---|---|---|
| 410001 | 99430f1 | 60 | none (the second tester's workloads; 8,351,547 entries) |
| 410002, 410004 | 99430f1 | 15 each | none |
| 410003 | 99430f1 | 15, full | 16: mistakes 1, 2 and 3 |
| 410005 | e9b8ccd | 10 | 2: mistake 4 |
| 410006 | e9b8ccd | 10, full | 37: **A, B**; mistakes 2, 3 and 5 |
| 410007 | 938c931 | 15, like LIO | 7: **A, C**; mistake 4 |
| 410008 | 938c931 | 15, full | 37: **B, C**, and an export lost to a start that the array left unanswered; mistakes 4 and 5 |
| 410009 | 938c931 | 15 | 736: mistakes 4 and 6 |
| 410010 | 077d51a | 15 | 88: **F**; mistake 7 |
| 410011 | 077d51a | 15, full | 97: **B, F** |
| 410012, 410013, 410014 | 9c2f131 | 13 each | 73, 18 and 47: **F** |
| 410015 | 6ef8356 | 13 | none |
| 410016 | 6ef8356 | 13, like LIO | 1: mistake 8 |
| 410017 | 7a0d044, before a rebase | 7 | none |
| 410018 | the same | 7, full | 957: mistake 6 |
| 520001 | ed18a08 | 18 of 60 | 1: mistake 9 |
| 520002, 520004 | ed18a08 | 18 of 60 | 1 and 2: mistake 10 |
| 520003 | ed18a08 | 18 of 60, full | none |

The last four were stopped for a new commit, and judged as far as they had come. Of a group of like
reports only the first few were traced.

## The test's mistakes

Someone who did not write it checked each change to a check or a workload that existed.

1. The test's guest made one request at a time, so its reads waited behind its own writes. It now makes 32.
2. A write that waits for its second block may show the size of its first.
3. A guest that outlived its daemon renamed through the old daemon's descriptor.
4. The message of `atsfs exports` was recorded as the guest's error.
5. The hog kept the volume full after the load.
6. A host whose start an outage held up was taken to be back.
7. A takeover leaves no fence in the array's log if the new daemon has removed the old key first.
8. A target's EIO on a fenced host was recorded as EBUSY.
9. A large read whose second half failed was taken for the end of the file, and so for a lost write.
10. A target was not made to connect before the switchover. The record cannot prove that this was the
    cause. In a directed test a target was let in if it connected late, and otherwise never.
11. **Still there:** the array's log loses its last 20 ms when the array is killed, and a fence with them.

Three changes are looser than what they replaced: 2, in a case that no promise covers, and the excuses
for B and C, which follow the narrowed documents. Of 80 restarts that a guest did outlive (seed 410015),
the excuses of that time would have covered 30, so most are still held to account.

**The two matters that the second check left open.** Its last red was the test's: its guest gave up
after 10 s, which QEMU does not. The guest now waits, and the excuse is gone. And 38bc6d3 is sound: a
fence is final for a handle, so its cause may lie anywhere after the last success, and the check that it
dropped is in `contents.py` unchanged. It had no doctored record, and now has one.

## Not checked

- An hour on the very last commit; a real array; kernel block devices; real QEMU and libvirt; timed fencing.
  The last three have tests of their own.
- Media errors, garbage in torn sectors and a thin array that is full, which only the simulation has.
- Volumes over 32 GiB and a full fleet's rate of requests. A run makes about 2,000 a second.
- Short delays. P9 is held to 60% of a window, and not within a window of a fault of the array.
- P7's EAGAIN, which never came, and ENOSPC under load, which seldom did: something was always pending.
  The bound on space in use ignores discards, so the final fill is the sharp test.
- Modes, times, read-only exports, write-through and resizing of exports, `--repair`, metrics, and what
  `status`, `ls` and `events` print.
