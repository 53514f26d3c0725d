# A review of the history checker, and runs with it

By a tester who wrote none of the changes since 83db35a, and who read the promises and the user
documents but not the implementation. Each rule that was changed has a story that goes red when
one fact is doctored, but for the mapping of a tool's message.

## Verdicts

| Change | Verdict |
|---|---|
| `may_fail_the_host`: any failed command | **Too wide.** One failed read excused every later error of every handle that was open, and let a third host into a handoff. Now the audit log must show a failed flush or a lost session. Otherwise only requests that overlap the fault may fail. |
| `may_fail_the_host`: a full array and a lost session | **Removed.** The documents now say that a resend waits. |
| ENOSPC while the array is full | Sound in time and host. It also excused plain reads, and no longer does. |
| A tool's ENOSPC is recorded as such | Sound for `cp`, but a full volume could then refuse a handoff or an export. Those, and `close`, must now work. A tool's own words for a full array are recognised too. |
| The audit: a reset completes a preemption | Stricter than before, and right to count only keys preempted before the reset began. But with no reset at all it saw nothing. Now a write under a preempted key is red if the recoverer has had a second, and has begun none. That has gone red only on a doctored record. |
| The audit: a late `drained` of a key that its host has registered again | Sound. It concerns only a host's own preemptions. |
| `errands/exports.py`: a lost cache is no excuse | Stricter. The two stories that went tested only that excuse. |
| New faults in the mix | **Widened three checks by accident**, since any fault counted as silence, and so as cause for a takeover. Odd answers, odd news and feigned successes no longer count. They still hide their time, and a window more, from P9's check. |
| Limits derive from the grace; P5 for a host that nobody needs, from the window | Sound. Without `--long-window` the two are equal, as before. |
| An early takeover needs a need | **Could hardly fail under load:** any write by the recoverer, or any other takeover, excused it. Now the request or the other takeover must concern the victim. It is still lenient, since roamers use everyone's images, and it is skipped in a run with errands. |
| A need after the grace is not refused | Sound. |
| The ambush also traps a recoverer's new session | Sound. The test still demands that recoverers are fenced and late writes stopped. |
| `--new-lun` for timed fencing; the habits; `restart_in_power_cut` | They weaken nothing. The same seeds now draw other faults. |

Two things were added: an errand that takes turns under `flock` and `fcntl`, and `--keepers 1`, with
which a kill is no excuse for an error on an open file.

## Runs

Each had 5 to 7 hosts on one machine and 100 s of load. The seeds were new, and went through all habits and
random ones, one path and two, both caches, both front ends, tours, trades, ordeals and errands. No run showed a
wrong byte, a late write or two holders of a lease or a lock. Seeds 72000 to 74015 used developers' builds, so
their commits are approximate.

| Seeds | Programs | Runs | Faults | Red |
|---|---|---|---|---|
| 71000 to 71047, the checker as it was | e378d26 | 48 | 1,104 | 10 void, 5 (a), 1 (b) |
| 72000 to 72015, errands | near 3b9373f | 16 | 378 | 1 (c) |
| 73000 to 73023, a few kinds of fault only | near 29f1d54 | 24 | 651 | 5 (c), 3 (d), 1 (e), 1 (f) |
| 74000 to 74015 | near 0d5b90c | 16 | 459 | 1 (d) |
| 75000 to 75023, 75124 to 75147; two thirds with a few kinds only | 2e9708b | 48 | 1,484 | none, though (d) was not yet fixed |
| 76200 to 76271, the last runs; in eight the only fault of a host was a full array | 6e1ef76 | 72 | 2,263 | 2 (g), 1 (h), 6 more (i) |

The void runs filled their machine's memory: without WRITE SAME, a full LUN takes its whole size.

- **(a) The run was wrong.** `--fill` does not go with `--exports`. An exported guest waits on a full
  volume, as documented, and outlasts the load.
- **(b) The checker was wrong.** It took a `close` that a full array had failed for one that publishes.
- **(c) The system was wrong.** After a restart, a descriptor whose file a peer had deleted gave EIO
  and not ESTALE. Fixed in 2e9708b.
- **(d) The system was wrong.** An array that was full for a second, just as an exported guest claimed its image, cost
  that guest its disk for good. Once it was a migration's target. Fixed in 4bc9bf6.
- **(e) The system went beyond its documents.** A `setxattr` failed with EIO when its daemon died and a peer changed the same file.
  They allowed that only for names. They now allow it for extended attributes too, and so does the checker.
- **(f) The checker was wrong.** It did not know a tool's words for a full array.
- **(g) The system is wrong, and this is open.** An array that is full at a migration's switchover costs the source's
  guest its disk for good. It is the twin of (d), for the release. Seeds 76249 and 76255.
- **(h) The system was wrong, and has been mended.** A plain read failed with ENOSPC while the array was full, after a `close` of that file had failed. The
  letter of P7 allows it, but a read should need no space. Seed 76267.
- **(i) The checker was wrong,** in a rule of this review: a read by `copy_file_range` does write. With that mended the
  same six records pass. None was run again.

## A second reader, on what this review itself loosened

- A failed `close` now publishes nothing only if it failed for want of space. Any failure was too wide.
- The excuse for an extended attribute that is left in doubt by a restart is withdrawn. That run was rightly red, and the system has not been mended.
- The campaign of 200 kills passes on exports only because it avoids two moments ([keeper.md](../keeper.md)). In full, it fails there.

## Resumes

Until now no client of the histories was ever resumed. [Residents](../../tests/history/README.md#how-it-works) are. `atsfs resume` knows a guest by
its process, so each is a process, and names one image: resuming the mountpoint would revive handles that other checks need to stay failed.

Random faults alone never cost a guest an unflushed write in 15 runs, so two ordeals aim at that and at the resume itself. With them, the
daemon was run without each of three guards in turn, at seed 91206. Each run went red: `resume_checks_rivals` with 6 violations,
`ended_lock_is_not_resumed` with 2, and `resume_checks_losses` with 10 wrong reads.

Seeds 91100 to 91114, 91200 to 91214 and 91300 to 91317 had 6 hosts, 18 residents and 70 s of load. Half had errands, and more than half keepers.
The last 18 were at 7a126ee, and the others just before it. None showed a wrong resume or a wrong byte.

- **The system was wrong** in seed 91309. A rightful refusal blamed "a host that is no longer mounted" for a rival that had
  rejoined 0.2 s before. The next one named it.
- **The checker was wrong** in five runs. It wanted `atsfs ls` to name a holder for a guest that was waiting for its resume. The same records now pass.
- **A resident was wrong** in seed 91404, one of eight more at a89ed51. Its very first write was held, as documented, and nobody ran `atsfs resume` for it. The same could befall its last fsync.
- **The test's guest was wrong** in a run of CI. Started with no connection, it waited 120 s for room in a socket that it did not have.

The check for a takeover that nobody needed now covers runs with errands. An errand is a need only if the victim was using the same lease,
lock or attribute at its silence, or both were changing names. No need excuses a takeover before the grace.
