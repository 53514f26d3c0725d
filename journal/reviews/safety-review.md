# Independent reviews of the safety argument

No reviewer had written the code that they read. Each read it against docs/reference.md,
architecture.md and takeover.md.

The first review read `claim` to `volume`, and the path set, cache log, zeroing and iSCSI of `device`.
The second read `claim` to `volume` again as they were simplified, and also `format`, `grow`, the
repair, the envelope, journal, page and region records, the SCSI encoders, the LUN's traits and the
kernel path (not its search of sysfs). The questions were: is ownership checked before a wait and used
after it; can an error acknowledge a write, or leave memory and disk disagreeing; is an unknown outcome
settled; does an object outlive its awaits; is each wait bounded.

## Found by the first review

Each has a row in bugs.md and a test that failed before its fix. All but the last were found by
reading.

| What | Breaks | Test |
|---|---|---|
| Half a zeroing was sent again after its region had gone | P1 | `half_a_zeroing_does_not_outlive_the_region` |
| Half a scrub, after its lease had gone | P1 | `half_a_scrub_does_not_outlive_the_lease` |
| Half a replay, after its recoverer had yielded | P2 | `half_a_replay_does_not_outlive_the_takeover` |
| Timed fencing: a cut-off host resent its writes after its takeover | P3 | `timed_fencing_holds_through_a_long_cut_off` |
| An unreadable slot hid a reader | P4 | `an_unreadable_slot_does_not_hide_a_reader` |
| Without FUA, a failed flush after a claim was forgotten | P1 | `Cache.WritesAreResentAfterAClaimsFlushFails` |
| A passing read error in a replay condemned a file | P1 | `a_passing_read_error_does_not_condemn_a_file` |
| A map block was reused before its free was durable | P5 | `a_map_block_is_not_reused_before_its_free_is_durable` |
| A lease, or a region, won unawares was never given back | P4, P7 | `a_lease_won_unawares_is_given_back`, `a_region_...` |
| One failed read broke a reader lease's reads for good | | `a_reader_outlives_a_failed_read_of_its_map` |
| A create or unlink that won unawares left an orphan | P5 | `a_file_made_or_unlinked_unawares_is_freed` |

The first four have one cause. **A write that has returned is not over until it is flushed**, since
the device sends it again whenever a path comes back. The core flushed on every path that succeeded,
and took "every command has returned" to be enough on those that failed. Any new code that gives up
a lease, a region or a takeover must flush first, on its error paths too.

The seeds missed them because the nemesis failed one to four commands, and a claim tries six times, so
no claim ever ended with its outcome unknown. Seeds from 1,000,000,000 on fail up to 200.

## Found by the second review

| What | Breaks | Test |
|---|---|---|
| Timed fencing: a write that met BUSY was retried after the takeover | P3 | `timed_fencing_holds_while_the_array_is_busy` |
| Timed fencing: a resend late in an outage could take T more | P3 | `timed_fencing_holds_when_a_resend_is_delayed` |
| A kernel path ignored deferred errors, so fsync vouched for a lost write | P1 | `PassThroughTest` (the decoding only; no array here sends one) |
| A repair left its name to an image whose leaves had been wiped | repair.md | `EachDamage`: `WipedMapBlock` |
| A repair leaked the map blocks of an emptied file with no inode | | `Repair.LeaksNothingOfAnEmptiedFile...` |
| A release waited for a write, that for a free, and that for the release | P5, P7 | `a_release_does_not_hold_up_the_free_that_it_waits_for` |
| One flipped bit among read errors passed for damage, and a name stayed locked | P9 | `one_flipped_bit_among_read_errors_is_not_damage` |
| Resets in a row evicted a healthy host | P8 | `a_storm_of_resets_evicts_nobody` |
| A waiting joiner's key was swept | P8 | `a_joiner_that_waits_for_a_slot_keeps_its_key` |

**One deadline for P5.** The calm phase used to give the takeover and the frees a deadline each, and
requests ten minutes between them. With one for all three, 4 seeds in 60,000 went red, and showed the
sixth and seventh rows. Both had hidden behind an EAGAIN that an earlier fault excused.

**The two evictions** were seeds 612078 and 679753 at 520f965, and are green there with only these
fixes applied. Starting every count of silence afresh at a reset would have been simpler, but on LIO
each takeover resets, so a second dead host would wait a second window. Instead half of the silence
must not follow a reset, which one reset leaves true of any window above 4 s. For the joiner, the
first guess was to spare keys while the table is full. It passed the new scenario, and the seed stayed
red: in a crowd the table is full for less than a tick, and the joiner then slept for a window beside
free slots. It needed both.

**Timed fencing** had no random seeds of its own then. It has now, and they found six more faults
([timed-fencing.md](../timed-fencing.md#random-seeds)).

## After the first freeze

A campaign of 1.3 million seeds on ed18a08 had two red. In 1503024349 a host unmounted before it had
repeated an incomplete sweep (P5). In 3533728 a read waited behind a handoff, and that behind a write
that had no space (P9). Both were fixed in the system. A fourth reviewer read those two fixes and found
no fault in their safety, but two gaps: a read that a late heartbeat had held still queued behind the
release, and the mutation of the drain no longer went red for the drain's own sake. The first is fixed,
and the second has a race of its own, as that reviewer proposed.

## Suspicions that lie outside the promises

| Suspicion | Why it stays |
|---|---|
| A region record that cannot be written holds back the journal's tail | It must: moving the tail would lose the only record of used blocks (P2). That host's growth gets EAGAIN, its overwrites and its peers go on, and it resumes with the sector. `a_region_that_cannot_be_written_...` shows each. |
| A dead host whose slot is garbage is never taken over | Only compare-and-write touches a slot, and that is assumed not to tear. A survivor's copy may have an old key or an old tail, so acting on it could break P1 or P3. A repair keeps the data (`Repair.KeepsWhatOnlyAJournalHas`). |
| An evicted host answers holes and no-ops from memory | Nothing reaches the disk, and P3 states it. To close it, every hole read and trim would need a round trip. `an_evicted_host_answers_from_memory_for_a_heartbeat_at_most` holds it to its limit. |
| A failed flush may have dropped another host's cached writes | No host can know unless the array tells it, which is now among the assumptions. |

The reader mark left by an unseen release was real, and is fixed ([claims-in-doubt.md](../claims-in-doubt.md)).

## Seen by reading, and since shown and fixed

| What | Test, which failed first |
|---|---|
| Zeros over both copies of a root page passed for a file that was never written ([wiped-root.md](../wiped-root.md)) | `WipedRoot.*`; `EachDamage`: `WipedRootPage` |
| A repair gave a file with no lease and no root page the journal records of its index's previous file | `Repair.GivesAFileWithNoLeaseNothingOfItsPredecessor` |
| `format --force` missed a host that mounted between its fencing and its wiping of the superblock | `Reformat.ShutsOutAHostThatMountsAtAnyMomentOfIt` |
| It did not look for live hosts if the superblock was zeros, and nor did `qualify --force` | `Reformat.RefusesLiveHosts...`, `Qualify.OnlyReadsAMountedVolume...` |
| With timed fencing, a host that was cut off during a format wrote its slot again and went on | `Reformat.ShutsOutAHostThatWasCutOffThroughout` |

## Left open then

Wiped leaves and leases went when [zeros became damage](../zeros-are-damage.md). A repair's use of a
predecessor's records, and a format over a timed volume with no slots, went in [a later review](reviews-of-the-disk.md).

## Tests that were changed after they were first committed

| Change | As strict? |
|---|---|
| da64341: path writers in processes | Yes. A writer's failure shows in its exit code. |
| 349ff57, 1a99a80: `check` under renames, random slices | Stricter. |
| 36d2d54: a crowded file table counted as a full volume | **No**: it turned off P7 and P9 for writes too. Now it excuses only requests about names. |
| 36d2d54: a slot counts once durable; a create that raced a release | Yes; the old checks were wrong. |
| 36d2d54: a reset excuses delay until a slow abort ends | Looser, within P9's stated exception. |
| An evicted host's late edits are not owed | Looser; see above. |
| 520f965: `heal()` waits out outages | Yes. |
| 10aa424: locks, paths, self-preemption, power cuts | Stricter. |
| 60cf0fe: a source may take its image back; held writes land 1 s earlier | Yes. |
| 60cf0fe: a killed recoverer stays dead | Same checks. Its immediate restart is no longer part of that test. |
| bc705f0: smaller volumes for the burst | Same checks, on fewer regions. |
| 0145788, 1574b3c, c5bcf9b: the lag of a reader with no lease | Looser than 10aa424, because the promise was weakened and the system was not fixed. A reader is excused for a stale window after a fault of its own, which is more than the document says. |
| b8da5e0: the demo's own directory; 88cec51, 13a712c: guests' memory and processors | Yes. |
| **From here on, a second reviewer: 520f965 to e561e25** | |
| 287d7b2, 62e9e14: `hide_next_claim`, `hold_next_record` | Yes. The old scenarios keep their faults, times and assertions. |
| 62e9e14: a crowded file table excuses only names | Stricter, but still wider than P7: it excused EAGAIN too, and lookups, unlinks and renames. **Narrowed** to ENOSPC from a create or mkdir. "Crowded" is still an estimate: more names given so far than 3/4 of the table. |
| 1e61913: `heal()` lets held commands go until the last abort has ended | Yes. It changes nothing before the faults end, and starts P5's clock at most 50 ms later. |
| 440fb15: only the sweep's read is held | Yes. The assertions are the same, and it still goes red without its guard (40 of 40 runs). |
| 8342257: a read with no lease owes what was synced 2 s before | Stricter, but after any fault the 2 s were 2.5 s, which P10 does not allow. **Narrowed** to 2 s. |
| bbc130a: a shorter hold in a new race; a mutation names that race | Yes. The old races keep their hold (1.5 s is half of their window). The mutation's old scenario still runs, but no longer goes red without the guard; the new one does, on P6. |
| 6dd0d0e: a failed lowering of access counts as a lowering | Looser in one case, within P4: a later handoff may take the lease from a handle whose unlock had failed. It follows the new contract in `image/handle.h`. |
| An evicted reader is owed nothing by its peers (older) | Wider than P3, which allows only an answer from memory. **Narrowed**: a read that returns data is judged like any other. Zeros and sizes are still excused, and not only for a heartbeat. |
| An evicted host's late edits are not owed (older) | **Wider than P3, and it could not be narrowed.** See below. |
| 1302486, 8f237ff, 57014c4: kernel devices (read, not run) | Stricter. The loop repeats only the set-up, until the write is really unflushed, and fails if it never is. |
| 4c4b7ad: `tests/history` reformatted | Yes. The syntax trees differ only in docstrings and imports. But at e561e25 `_is_public` still has the excuses of 0145788, 1574b3c and c5bcf9b for reads, which P10 no longer allows. |
| 531a896, c43d77d, 2f993e8 | They only add tests. |
| **From here on, a third reviewer: after 99430f1** | |
| 2431219: a guard was renamed | Yes. The same scenario goes red without it. |
| 09413ee, 077d51a: the test's guest waits for its daemon as QEMU does | Stricter: an excuse is gone. An errand's ENOSPC is now judged by P7's bound, and `cp` counts as taking a lease; the old checks contradicted the documents. |
| ee71ce9: a write in progress may show the size at the end of its first block | Looser, where nothing is promised. Once the write has ended that size is still red. |
| 485c17c: the write at risk in a lost cache is an overwrite | Yes. The assertions are the same; a checkpoint could flush the old one too early. |
| c7e6e6c: a read must be prompt when space is scarce | Stricter. |
| 4c22db6: delays on a nearly full volume | Stricter for an export's discards. **Looser** for `lseek` on the mount: P9 was narrowed, because the kernel holds the inode lock for a waiting write. |
| 9c2f131, ed18a08: a host that has not mounted again is still down | Looser only for a host that really is not mounted. Its errors are excused only while it has been under a fault the whole time. |
| 27859b6: a migrating guest takes its rings along | The same checks, on a guest that is more like QEMU's. The old guest was red, and that case stays open: a stale target whose rings were never used is let in ([safety-review-front-ends.md](safety-review-front-ends.md)). |
| 6ef8356: why an export may die in a restart | **Looser**: docs/guests.md gained a reason (a kill just after a reset or a lost connection), and the system was not fixed. 7a0d044 **narrowed** it to unflushed writes in a volatile cache. One excuse is still wider than the document: it does not ask whether a daemon that died in between had taken a slot. `test_a_start_that_got_nowhere...` covers that. |
| 3ffb509: a target whose own host was fenced needs no holder to explain its refusal | Yes. The guest got EIO, and the test's client had relabelled it. |
| b477aca: a migration's target connects before the switchover | The same checks. QEMU cannot do otherwise, and docs/guests.md excludes a target that starts later. |
| The third reviewer's own: 38f3f06 (one deadline), 08a1faf (a count that is too high sets a file aside), 7582ccc (two mutations) | Checked by the reviewer of the front ends: the first is stricter, the others as strict. |

With the three narrowings, seeds 1 to 40,000, the scenarios, the crash points and the regression
seeds are green, and every mutation still goes red.

The fourth narrowing was to require that the only change granted after a takeover be a punch, as P3
said at e561e25. It broke 6 of those 40,000 seeds, so it is not in the suite. In 14955 an evicted host
granted a truncate to the size that the file had. In 3694, 19505, 25775, 36747 and 39849 it granted
an fallocate of blocks that it held already. Each came within 0.6 s of the eviction, and needed no
command, so nothing reached the disk. To see them, make the P3 check in `CheckedFile::apply` pass only
`Edit::Kind::zero`.

Since fc448b8, which someone who did not write it has checked, `heal()` lets go of a command that reaches
its hold after the faults have ended, as a slow zeroing can. Seeds 504012744 and 4398553 were red because
the nemesis kept such a command for ever. No check or limit changed.

## The fourth review

One reviewer, who wrote none of them, read every change to `src/` and `san/` after 207c288, and these to
tests. Two points were mended before they were committed: a dead source's successor had its half minute
from the first contender and not from the takeover (P5), and an array that had once told a new session
of the last was trusted to do so for ever (P1). What it found in `atsfs check` is in
[check-in-use.md](../check-in-use.md).

| Change | As strict? |
|---|---|
| a72e791: a read that returns only its first MiB, on a handle that then fails, is no end of file | **Wider than its reason**: the host could fail any time later. **Narrowed** in 0c53dc1 to a host that had been killed or taken over when the read ended, as for any other error. The old check passes the new doctored record. |
| 06d799e: the mutation `release_drains` names a race with a read | That race goes red on P6, and the old one still runs. But **no mutation made the old one fail** any more, since two waits now cover a write. 5e4b9ad removes both, and it goes red on P4. |
| bbff228: the array logs a command before it answers | No check changed. The record is more complete. |
| 7faad9a: a checker for handoffs; the model lets the source take its image back | Stricter, but for that case, which P4 has always allowed. The model gained three mutations. |
| f3168a3: a power loss must make the next daemon doubt | Yes. It asserted a sequence of callbacks, and now their purpose, for a kill before, in and after the outage. It fails without its guard. |
| 3bc5557 and the five after it: new trades; why an export may die | Stricter: resets, lost connections and daemons that die while joining no longer excuse. **One clause is wider**: a window of silence may be the sum of several faults between a kill and the failure. |
| d58bc5b: seeds with timed fencing | Other seeds draw the same faults and keep their deadline. The new seeds' deadline was **lengthened after some were red on P5**, by one wait for each dead recoverer, which P5 already allowed. A further wait when no host is mounted is granted even if the first joiner finds a free slot. |
| 0f0483f: the mutation `region_has_one_owner` names another scenario | Stricter: the old one went red in only some seeds, and still runs. The new one was red in each of four that the reviewer tried. |
| 49431a4: two tests of late targets merged; three in ten migrations bring no rings | Yes. The same six cases and assertions. The workload has a harder case again. |
| 3575497: a test guest's end mark comes from a program and not the shell | Yes. No limit or assertion changed. |
| a818961: the buffer of a failed read is checked; 234d2d7: a new scenario | They only add checks. Each commit had a fresh reviewer, who saw its check go red. |
| The reviewer's own: 0c53dc1 (also: a check in use that crashes is red), 5e4b9ad | Accepted by the tester, and the two lines of `src/` by another reader. |

`atsfs check` ran all the while in 13,000 new seeds, on three of the day's commits, and raised no alarm.
In use it still leaves unjudged every region that changes while a host comes or goes, and says how much that was.
