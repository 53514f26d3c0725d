# An independent review of the safety argument

The reviewer wrote none of the code, and read it against docs/guarantees.md, architecture.md and
takeover.md.

**Read:** `claim`, `cluster`, `redo`, `space`, `image`, `names`, `volume` (not `format.cc`), and in
`device` the path set, the cache log, zeroing and iSCSI. **Not read:** the kernel block path, the
SCSI encoders and LUN traits, most of `layout`, `serve`, `check`. The questions were: is ownership
checked before a wait and used after it; can an error acknowledge a write, or leave memory and disk
disagreeing; is an unknown outcome settled; does an object outlive its awaits; is each wait bounded.

## Found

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
a lease, a region or a takeover must flush first, on its error paths too. The fixes flush where the
failure happens. A flush in every release would have been harder to forget, at the cost of a round
trip for each; that was not built or measured.

## Why the seeds missed them

The nemesis fails one to four commands, and a claim tries six times, so no claim ever ended with its
outcome unknown. The resends need a partial failure, then an idle host, a new owner and a lost path.

`safety-review-long-errors.patch` (against 287d7b2) makes the nemesis fail up to 200 commands, and
pairs a lost reply with failed reads. With the other fixes in, it broke 5 of 8,790 seeds, each with an
orphan that was not freed. The last fix above cured those five. In 7,677 seeds after it, one (2535)
still left an empty orphan past P5's limit, and **that one is not explained**. A guess is an unlink
that wins unawares while another handle keeps the lease; the sweep every ten minutes should free it.
The patch is not part of the suite, because it changes what every recorded seed means.

## Suspected, and not shown

- **Timed fencing and a stall.** The new guard acts only when no path is up. A host that keeps a
  path goes on resending what the array answers with BUSY, however long that lasts. A pause longer
  than the declared delay is outside the promise, and still corrupts.
- **A flush that fails for one host** may have dropped another host's cached writes, and that host
  is told nothing unless the array sends it a notice. The simulated array drops nothing on a failed
  flush, so the test above checks only that the writes are sent again.
- **An evicted host answers from memory** until its next heartbeat: a hole reads as zeros, and a
  punch of a hole succeeds, though a peer may have written there. Nothing reaches the disk. The
  simulation's checker excuses this.
- **A region whose record cannot be written holds back the journal's tail**, so one bad sector
  would in time fail every first write on that host.
- **Garbage in a claim.** Compare-and-write is taken to be atomic across a power cut. A dead host
  whose slot is garbage is never taken over, and its reader marks now keep writers out as well.
- A lease whose map fails to load is released without `tidy_due`, so its discarded blocks wait for
  the next writer.
- A release that wins unseen as "stay a reader", and is retried after the last reader has closed,
  leaves this host's reader mark in the record.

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

With the three narrowings, seeds 1 to 40,000, the scenarios, the crash points and the regression
seeds are green, and every mutation still goes red.

The fourth narrowing was to require that the only change granted after a takeover be a punch, as P3
said at e561e25. It broke 6 of those 40,000 seeds, so it is not in the suite. In 14955 an evicted host
granted a truncate to the size that the file had. In 3694, 19505, 25775, 36747 and 39849 it granted
an fallocate of blocks that it held already. Each came within 0.6 s of the eviction, and needed no
command, so nothing reached the disk. To see them, make the P3 check in `CheckedFile::apply` pass only
`Edit::Kind::zero`.

Not a later change, but looser than P5: the calm phase gives the takeover and the frees a deadline
each, where the promise has one for both.

## Afterwards

Three causes of the unexplained orphan were found with the same patch (the last rows on orphans in
bugs.md). The first of the small suspicions, `tidy_due` after a failed load, is fixed. The reader's lag
is now bounded by the system (reader-lag.md).
