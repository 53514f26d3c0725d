# Verdicts on changed fault tests

A fault test may be replaced only by one as strict. Each section is a review of such changes.

## The tests that changed with stale reads, QEMU's seek, `atsfs cp` and replayed requests

By someone who wrote none of it. No limit, timing, workload or seed was changed, and no promise is weaker.

| Test | Verdict |
|---|---|
| `test_source_never_writes_again_though_the_targets_host_is_killed` | Accepted. The old one was right to fail now and then: the source did read its target's blocks, and the system was fixed. With qcow2 it then had to change, since QEMU now refuses the `cont`. It passed 35 of 35 cases. |
| The same, for strictness | It forbids WRONG DATA outright, and still asks who wrote and whether the target's blocks are whole. Its three qcow2 cases fail without the fix. But they no longer reach a write, and a raw case may stop at a read. So the refusal of that write after the target's death now rests on the scenario `a_source_that_has_let_go_stays_out_though_its_target_dies`. |
| `tests/tree/saved_layouts.txt` | It follows two added fields. Guests went on when the older daemon was replaced by the newer. |

The new tests of real processes were run on the programs of c8361e0. All 33 cases that show a defect failed there, and the six that
forbid too wide a refusal passed. The three that remove a guard were not run. `AnUnansweredRequestKeepsEveryRingUnsettled` fails with its fix taken out.

## The tests that changed with unmount, replay, the red seeds and the run directory

Someone who wrote none of it asked of each: was the old one wrong, and is the new one as strict?

### Checkers

With only these three changes, c8361e0 passes the five seeds that they excuse. The 44 mutations that break P3 or P4 in a scenario still do.

| Checker | Verdict |
|---|---|
| `HandoffHistory::may_be_source` | Right. P4 lets the source take its image back, and a source is a host and not a descriptor. It now excuses all of a late source's handles, as it did any other source's. |
| `FenceWatcher` | Right. The write must still come from the slot's recoverer, and before that life is drained. |
| `LeaseHistory::check_carried` | Right. A life is no rival of its own heir. |

### Scenarios and unit tests

| Test | Verdict |
|---|---|
| `a_joiner_that_waits_for_a_slot_keeps_its_key` | As strict. It needs a host that cannot be recovered, which now takes both copies of the journal. |
| `Throttle.BacksOffFromASlowArrayButNeverStops` | As strict. It grows the batch first, and now checks that it is a whole region. |
| `MappedMemory.KeepsAllThatAVersionWithALargerOneLeft`, the fixture `Saved` | As strict. They only pass or remove a witness. |
| `FoundByFuzzing.AJournalThatChangesALeafAndFreesItsMapBlock` | **The old one was not wrong.** It showed that the takeover went on and marked one file. The new one requires that the takeover is stuck, which is [a new bug](../bugs/damaged-lease-drops-journal.md). It still shows that the superblock is spared, and adds a repair. |

### Mutations

| Guard | Verdict |
|---|---|
| `journal_ends_at_gap`, `flush_between_page_copies`, `spare_page_copy_first`, `map_blocks_freed_in_new_tenure` | Still red in the same runs, but as P5: the damage now stops the takeover before `check` sees it. They must go back to P2 if a takeover passes damage again. |
| `region_has_one_owner` | As strict. Its old run is still red, though by a fence. The new one shows a block in two files in its first seed. The old scenario still runs. |
| `given_up_flush_is_no_progress` | 100 seeds in place of 5. Only 6 of them are red, and the first is 22, so the scenario meets that case by luck. All 100 must be green with the guard, so nothing is hidden. |

### New tests

Each of the eight new mutations is red. Five of the seven scenarios in `unapplied_records.cc` are red at c8361e0 too.

- `half_a_replay_needs_the_page_that_it_applied` is green there, and rightly: it guards a limit of the new rule.
- **`an_unmount_overtakes_the_freeing_of_a_file` is green there in 200 seeds.** It is red in today's code without its guard, but would not have caught the bug.
- No test has one copy of a journal wiped and the other unreadable, which [now loses data](../bugs/unreadable-journal-copy.md).

### Promises

P5 was given two more conditions, and has since got its old ones back. docs/repair.md and docs/runbook.md still make an exception to "damage fails only the files that it concerns", and
docs/operations.md has new conditions for a restart. Both are weaker than at c8361e0.

## The tests that changed with a journal's end, the keeper's witness and destroyed leases

Someone who wrote none of it asked of each: was the old one wrong, and is the new one as strict? No limit, timing or seed was changed.

| Test | Verdict |
|---|---|
| `DamagedTakeover.LeavesTheJournalToARepair`, now `GoesOnAndKeepsTheData` | The old one was wrong: it required a stuck takeover, against P5. The new one is stricter, and adds a leaf and a sound file. |
| `Repair.HidesNoLossAfterATakeoverHasMetADamagedLease` | Stricter. It no longer accepts a file that is set aside. |
| `one_copy_of_a_journal_is_enough_for_a_takeover` | **The old one was not wrong, and the new one is narrower.** It plants an older page, since a new ring [breaks P5 again](../bugs/zeros-end-a-journal.md), as at c8361e0. The old case lives on as a test that is expected to fail. Its mutation is still red. |
| `half_a_replay_needs_the_page_that_it_applied` | As strict. With zeros the first replay would no longer begin. Its mutation still breaks P2. |
| `test_no_fsync_vouches_for_a_write_that_was_not_sent_again` | The old case with no witness required the bug. It now requires the data, and the case of an older copy is unchanged. With neither keeper nor spare, the new test looks only at the log. |
| `MappedMemory.*` | As strict. They only pass the witness in another way. |

### New tests

`unmount_forgets_no_record` (in seed 30 of 300), `damage_is_proved` and `zeros_show_no_end` each break the promise that they name. The four mutations that [went from P2 to P5](#mutations)
are still red as P5. No test has an old copy of a root beside a live peer, which [loses data](../bugs/one-damaged-record-ends-every-guest.md).

`test_with_no_keeper_only_the_spare_vouches_for_the_run_directory` was red in four runs of five, and rightly: a daemon [took a removed segment](../bugs/witness-dies-with-the-daemon.md) for its spare.

### Promises

None became weaker. docs/repair.md has lost its exception, and docs/operations.md its conditions for a restart. What still falls short is among the known issues.

### The fuzzers' check of where a write goes

`MemoryDevice` no longer shows `require_right_place` a compare-and-write that leaves its sector as it was. Someone who did not write that judged it.

**The old check was wrong.** It demanded a sound record in every command to a table, but a replay proves a record destroyed by writing its bytes over themselves, which can spoil nothing.

**The new one is as strict about what the LUN holds.** Every write, every zeroing and every compare-and-write that changes a byte is judged as before, and the test is against the sector's real content.
Only the place of a command that changes nothing goes unjudged. Both new inputs, `destroyed-record-is-proved`, pass; that the old check refuses them was seen by reading only.

## The tests that changed with the kernel's sizes and callers' rights

By someone who wrote none of it. No existing test, limit, timing, workload or seed was changed.

| Test | Verdict |
|---|---|
| `tests/tree/saved_layouts.txt` | It follows two added fields. The version differs from that of c8361e0, so no daemon inherits a mount whose kernel leaves `O_TRUNC` to the open. |
| `test_the_daemon_alone_judges_as_ext4_does` | Its case `dac_read_search` failed in every run once `O_TRUNC` came as a request of its own. The daemon allows the open and the truncate, as ext4 would allow each. No right is gained, so there the test is wrong. |
| `test_stat_shows_what_a_stalled_writer_has_fsynced` | It fails as expected, on c8361e0 too. |

The new tests of `test_several_inodes.py` and `test_rights.py` that remove no guard were run on the programs of c8361e0, where 19 failed.
Three passed. Two of them forbid a new harm. `test_the_kernels_size_follows_a_write_that_it_did_not_wait_for` is the third, and only
its twin without the guard shows that it can fail. All twins passed.

As first written, two new sentences of `docs/filesystem.md` took something back. One let an `ftruncate` or a held append fail with
`EINTR` after a resume, though held requests are to be carried out, and QEMU does not repeat an `ftruncate`. The other let groups count
only if the daemon can see the caller, where before they always did.

## The tests that changed with iSCSI names, kernel paths, `qualify`, `format` and the repair

Someone who wrote none of it asked of each: was the old one wrong, and is the new one as strict?

| Test | Verdict |
|---|---|
| `Identity.ObserversDifferOnlyWhileTheyRunTogether` | Rightly replaced: a second ISID under one name was the bug. `test_commands_of_one_name_register_one_at_a_time` now shows that two commands do not meet. |
| `test_a_second_mount_under_another_spelling_is_refused_and_does_no_harm` | As strict with the guard. Without it, it no longer shows harm, only another refusal, and it now also asks that the first mount is unharmed. No harm showed with default names either, so a mutation has none left to show. |
| `test_a_lun_that_shuts_us_out_is_not_called_blank` | As strict. The old set-up needed the observers' seats, which are gone. The assertion is the same, and the new set-up passes at c8361e0 too. |
| `tools/lio.py`, a random serial number | Harmless to the tests, and right for a lock that goes by the LUN's identity. It does take away the case of two LUNs with one serial number, in which [a command](../bugs/command-under-a-fenced-name.md) can answer for the wrong one. |
| `Qualify.ShowsThatAPreemptionDrains` | The half for silent aborts asked for the bug. `Qualify.AWriteWithNoAnswerShowsNothing` asks the opposite, and the other half is unchanged. |
| `test_only_a_format_for_timed_fencing_ends_a_reservation` | Its `--max-io-delay` went from 1m to 1s, since the format now waits that long. No assertion depends on it, and `ReformatForTimedFencing` tests the wait with 60 s. As strict. |
| `EachDamage.IsFoundAndRepaired/MarkedFree` | The old one asked for the bug. The new one wants the file set aside, and still wants its data whole. |
| `Repair.CanBeCutOffAtAnyMomentAndRunAgain` | Stricter. |

### The new tests, without their fixes

Those of `test_initiator_names.py`, `test_qualify_command.py` and `test_sessions.py` were run with the programs of c8361e0. They
fail there, but for two:

- `test_after_an_unmount_the_same_names_do_for_another_portal` guards against a cost of the fix, and so passes. It has no twin for a
  restart, where that cost was found.
- `test_urls_of_two_luns_are_refused_before_anything_is_changed` passes for `format --force --skip-qualify`. So nothing tests
  `require_one_lun`; that needs a first URL that answers late.

The new unit tests, the kernel's and `test_foreign_reservation.py` were run only with their fixes.

### Promises

None was reworded. But the operations manual still says that paths can be added or removed at a restart, which a given name
could no longer always do. And the known issue of two machines with one name is narrower than the bug.

## The tests that changed with files' times, a guest's write cache and exports of replaced images

By someone who wrote none of it. No limit, workload or seed was changed to pass, and no promise is weaker.

| Test | Verdict |
|---|---|
| `test_an_overwrite_moves_the_time_that_a_peer_sees`, once expected to fail | Accepted. Its three cases are in `test_what_backups_see.py`, which asks for more: the very time, or a later one. But that waits 20 s for it, not a few, so nothing checks how late it may be. |
| `test_a_time_that_was_set_stays` | Accepted. It has six cases for two. A peer sets the time only once the writer's record is there, so the wait in `utimes` has no test. |
| The expected failure of a guest on a copy of its disk | Accepted. `test_write_through_guest_loses_nothing_beside_a_copy_of_its_disk` has the same steps, on a second image with no attribute. |
| The expected failure of an unanswered switch of the cache | Accepted, but narrower: a unit test replaces a Linux guest and a power cut. That first case was run by hand, and passes. |
| `test_can_migrate_does_not_say_yes_of_an_image_that_it_cannot_look_at` | Accepted. It keeps its check, and adds a link and a path outside any volume. |
| `Reformat.SparesAVolumeThatIsMadeWhileItIsStalled` | Accepted. With reservations it now gives `--new-lun`, so that only the keys can tell. The case with timed fencing still covers sector 0. |

Of 20 new or changed cases of real processes, 17 fail with the programs of c8361e0; the other three have no fault and guard what
worked. The cases with a crash or a peer's `utimes` wait for the new behaviour on their way, so they may fail there before their last
check. The seven new unit tests fail with their fixes taken out. The simulation does not record times, so no seed covers that.

## The tests that changed with torn small writes

By someone who wrote none of it. Workloads were changed: many small writes became pages. A small write used to stand for any write, and
no longer reaches a worker, the cache or a fault on WRITE. So the old tests were built and run on the new code, with the new check that
plain writes cover whole pages. They showed no hidden bug. No limit or seed was changed, and no promise is weaker.

| Test | Verdict |
|---|---|
| The seeds' workload | Accepted. It was not changed to pass: the old one passes 2,000 seeds of five kinds, and the 56 that once failed. Without pages it would hardly reach a worker's write or a resend. Half of `Workload::write` stays ragged, and a third of guests' writes. The old seeds now tell other stories. |
| `Stage::populate`, `users/guest.cc`, `crash_operations` | Accepted. All twelve operations pass every crash point in the old form too. The new `grow` has both kinds of write. |
| 313 old scenarios | They pass unchanged, in three seeds. Their pages keep them on the path that they were written for. |
| 22 old scenarios that miss their set-up | Needed, and as strict. 15 wait for a WRITE that never comes. Four then damage the wrong sector. Three expect a refusal for a loss, of a write that is now durable at once. |
| `a_damaged_copy_is_not_sent` | Needed. A small write leaves no copy to damage. |
| `a_workers_record_that_lands_in_a_new_cache_is_flushed` | Needed. The old one breaks P1 only since the core serves its write, and it makes no sync, as front ends then do. With one it passes. |
| `a_dead_port_is_given_up_between_the_resets_of_others` | Needed. The old one fails in 15 of 20 seeds, since its four writes share a page and now take turns, so a host may lose none at the dead port. One whole page at a time fails likewise. Without the count of keys all 20 pass, and every host writes. |
| `a_new_leaf_or_map_block_costs_no_round_trip` | Accepted, for pages only. A small first write takes three round trips, which is the fix's cost. |
| `half_a_scrub_does_not_outlive_the_lease` | Needed. The old one passes even without its guard; the new one breaks P1. |
| The mutations `release_waits_for_writes` and `partial_page_is_exclusive` | Needed. Their old scenarios still run, but a miscompare saves them. The new ones break the same promises. |
| `test_a_slow_stat_does_not_give_the_kernel_a_size_from_before_the_lease` | Needed. It holds the same write, by its new command. |
| Five files of guests' tests | Accepted, and as strict, but not needed: 43 old cases pass too. In the one that was traced, the guest's write of 512 bytes arrived as a page anyway. |
| `reformat_test` | Accepted on reading: it needs a plain write. |

What is thinner: few directed stories now have a small write under a takeover, a migration or a restart. The seeds have them.

## The tests that changed with what tenants can do to each other

By someone who wrote none of it. No limit, timing or seed was changed. Of the 21 cases in `test_hostile_tenants.py`, 20 fail with the
programs and the hook of 798fa8f. The other is `test_a_read_into_a_locked_page_holds_up_no_other_user[ended export]`: there too it is
a background thread that waits, so that case does not show that the device must be closed in the background.

| Test | Verdict |
|---|---|
| Known issues that became plain tests, but for the three below | As strict. Two check more: that the domain can still write, and a `stat` beside each fsync. |
| `test_a_slow_punch_in_a_ring_does_not_stop_the_heartbeat` | As strict, and its attacker is no longer root. But it covers only a fault on the ring. A punch still stopped the heartbeat through a new table of memory, so its known issue was removed too soon. |
| `test_a_read_into_a_locked_page_does_not_stop_the_heartbeat` | Stricter. It waits until a thread of the daemon is stuck, and runs as root and as a user. |
| `test_one_qemu_cannot_map_more_through_two_sockets_than_through_one` | Unchanged, but it passes because each table of 5 TiB is now refused. Only `mapping_test.cc` tests the sum. |
| The three new known issues | Accepted on reading. The one about a locked page shows neither that one read is enough to hang a restart, nor that writes wait too. |
| Two guards in `test_export_guards.py` | Renamed, with the same tests and the same expected failures. They were not run. |
| `mount_fuzz`'s check of writes | Needed, on reading. The old one forbade what a joiner must do. The new one allows that and no other change of the superblock's fields. |

Less is allowed in two places: a guest on a socket may share twice its host's memory and swap, where it could share 8 TiB,
and a socket's path may have no link but root's and a name of 82 bytes.

## The tests that changed with portals, borrowed keys, late notices and groups

Someone who wrote none of it asked of each: was the old one wrong, and is the new one as strict?

| Test | Verdict |
|---|---|
| `test_chap_on_tgt` | The old one knew a login by tgt's refusal of a key, which `ls` no longer asks for on a LUN with no reservation. The new one wants a read that succeeded, and the half for a wrong secret is unchanged. As strict. |
| `test_a_restart_resets_the_lun_if_an_observer_took_the_old_key` | The old set-up needed the bug: that `hosts` replaces a key. A refused `format` now does that, and the test asserts both. The rest is unchanged. Stricter. |
| `test_the_daemon_alone_judges_as_ext4_does` | The old one was wrong for `O_RDONLY` with `O_TRUNC`, which reaches the daemon as two requests. ext4 is now asked for those two; seeds and other calls are unchanged. With the kernel judging too, the one call that differs was seen to get `EACCES`, as on ext4. No test keeps that. |
| `append_after_a_slow_seek`, `mounts_beside_its_frozen_twin`, `outlasts_the_loss_of_its_only_path` | Split, or given a parameter. Their old callers make the same calls and assertions. |
| `saved_layouts.txt` | It follows the new fields, under a version that was never released. |
| `test_a_killed_daemons_writes_are_waited_out` | Its text is unchanged, and it is as strict with the guard. But without `ring_command_holds_a_lock` the daemon now leaves out [the new reset](../bugs/failed-write-outlives-a-restart.md) too. With that reset kept, the test times out waiting for all the old writes to land. So the mutation shows the harm of losing both, and no longer that of losing the lock alone. |

No limit, timing, workload or seed was changed.

### The new tests, without their fixes

All 22 new cases in Python that are meant to pass do so, and fail with the program from before these fixes. Those of
`test_so_are_those_of_two_luns_with_one_serial_number` fail there at the message, before they count changes.
`test_so_they_do_after_a_restart` has no case with a dead portal, where [a fault remains](../bugs/restart-with-another-portal.md).

### Promises

None was made weaker. `EINTR` after a resume and the hidden caller went from the manual to the known issues. The first of those is
narrower than the bug, since [a new program can meet it](../bugs/truncate-after-a-fence.md). The operations manual still says that
paths can be removed at a restart, which a given name cannot always do.

## The tests that changed with files' ends, the stopped clock and racing names

By someone who wrote none of it. No limit or seed was changed. Three workloads were, since a write past the end now takes two
journal pages. The 17 cases on real processes that are new, or were known issues, fail on the old programs for the reasons that they
give, and pass on the new. Each mutation below was run, and breaks its promise in the first seed.

| Test | Verdict |
|---|---|
| `a_new_leaf_or_map_block_costs_no_round_trip` | Needed, but narrower. It holds its limit only for an image that has its size. Growth costs a second round trip, which is the fix's recorded cost; no test keeps it from costing a third. |
| `half_a_replay_needs_the_page_that_it_applied` | As strict. Its last page must map a block, and would now hold only the size. `later_replay_needs_both_copies` still breaks P2. |
| `a_block_is_durably_zero_before_it_is_mapped` | As strict. All 20 blocks now lie within the file. `zeroing_is_flushed` still breaks P6. |
| `answers_from_memory_cost_a_round_trip_and_wait_for_no_heartbeat` | Needed. The old one required the bug: an answer with no command. The new one keeps the limit of 10 ms, and breaks P3 without `no_clock_vouches_for_memory`. |
| The mutation `worker_needs_a_recent_heartbeat` | Rightly replaced: a worker's own read now keeps P3, and `workers_memory_is_vouched_for` breaks it. The old scenario still runs. |
| The mutation `takeover_outwaits_memory` | It can no longer fail, since no host of this version relies on that wait. Its scenario still runs, and breaks P10 without `memory_is_vouched_for`. But the wait still protects hosts of 0.2, and no mutation now shows that it is made. |
| The unit test of `occupies_directory` | Gone with its function, whose rule was the bug. `rmdir_sees_locked_names` still breaks P2. `spec/names.pml` still models the old rule, in which a remover gives up at a locked name and does not wait. |
| The known issues that became tests | As strict. The test of `rmdir` now also requires that it succeeds. |

No promise is weaker. Three statements say more than holds: that a first write is one round trip, which is so only within a file's
size; that a write which fails with ENOSPC [has made no part](../bugs/failed-append-leaves-a-part.md); and that the promises
[hold whatever clocks do](../bugs/stopped-clock.md). The known issue of long asynchronous writes has no test.

## The tests that changed with logins, digests, slow zeroing and names across a reboot

Someone who wrote none of it asked of each: was the old one wrong, and is the new one as strict?

| Test | Verdict |
|---|---|
| The mutation `slow_login_is_no_failure` | Accepted. Its first seed no longer goes red without the guard. Seeds 2 and 8 do, 15 of the first 100, and all for the right reason. With the guard, `test_scenario` now wants ten seeds green and not three; 200 are. |
| `test_a_bit_that_is_flipped_on_the_way_is_not_returned` | The old one was wrong: it could not pass with a right answer, since its array allowed no digest and every retry was spoilt, and it took any error for a pass. The new one wants the right bytes and a flip. It tests less in one way: nothing now shows the wrong answer from a target that allows no digests, which is still given, and has gone from the known issues to an assumption. `--allow-digests` is off by default, so no other test changes. |
| `test_a_first_write_outwaits_a_stall_of_zeroing`, now a scenario | As strict on the stall, and stricter in wanting every write to succeed and its data back. The old one was not wrong, only slow, and no test on real processes is left. Neither has the storm of first writes, [which hangs](../bugs/slow-zeroing-fails-writes.md). |
| `a_port_that_answers_no_login_after_a_power_cut_is_soon_given_up` | **Not accepted.** It is new, but its bound went from two resets to three after seed 23 failed, and three is no bound either: of 260 seeds, 117 and 217 have four, among six hosts. The cause is the system's: hosts blame a lagging login at ticks that are up to a second apart, and the board waits 0.4 s. The board should wait for that tick, and the bound go back. Twelve real hosts had one reset, in both of two runs. |
| The other new scenarios of `resets.cc` | The standby port is green in 200 seeds, and the retries at a dead port in 100. The long queue after a power cut allows three resets where a power cut with a short queue is allowed none; the known issues say so. A run of 30 of its seeds did not end in the time allowed, so that bound is not checked. |
| The five other tests of `test_bad_days.py`, the two of a reboot, and `test_a_dead_port_is_given_up_between_the_resets_of_others_in_every_seed` | They were expected to fail, and keep their steps, limits and seeds. The reboot only removes the lock, so no test would miss the sync of the bindings. |

### The new tests, without their fixes

The six of `test_bad_days.py` and the two of a reboot pass, and fail with the program from before these fixes. Each of the six new mutations is red for its
promise. `DamagedTakeover.NorOneWhoseRootHasAStaleCopyAndASpoiltOne` passes, and was not run without its fix.

### Promises

P7 now says that a write waits for zeroing without limit, and its 75 s run from the last zeroing. That is a longer wait in place of an error. A destroyed lease
beside one destroyed copy of its root page now keeps a host from being taken over (P5), which the known issues say. The changelog's "a command that one port
refuses is sent on another" holds [only among ports of one rank](../bugs/refusing-port-keeps-a-command.md).

## The tests that changed with what a caller is, names and stale guests

By someone who wrote none of it. No seed or workload was changed. One wait is longer, and one test has a new step.

| Test | Verdict |
|---|---|
| `test_host_fails_during_a_handoff` | Weaker than it need be. The old test was right: it restored a guest after a host's death with no operator's step, and the fix now demands one. That is a recorded cost. But the step runs in all 24 cases with a kill, and in one run without it only one failed: a target on the mount that had claimed the image. It should not run for a socket, where the documents promise that none is needed. (It now runs only on the mount, if the dead host may have held the image and another has since.) |
| `test_the_daemon_looks_into_no_caller` | Accepted. The daemon's own threads are held to what they were. Its children may read `exe` and nothing else. No caller there is a guest, so the reading of a command line is not traced. |
| `test_a_running_daemon_lets_nothing_go_on_on_an_older_clone[reused]` | Accepted, and stricter: the daemon must now notice the clone and end, as in the other cases. |
| `test_a_migration_outlasts_slow_flushes` | Accepted. It waits 30 s for 5, but its bug leaves the guest paused for good, and it still fails on the programs of 798fa8f. Nothing bounds the delay more closely. |
| The imitations of QEMU, in the tests of the mount, the histories and the simulation | Accepted. They gain an executable and `-incoming` only where they need a privilege, and their checks are the same. New tests show that others are refused. The histories' targets have it by a descriptor that is passed to such a program. |
| The target in `test_stale_reads.py` | Accepted. It is an imitation in place of `qemu-io`, which can no longer use a name. The stale reader is as before. |
| The expected failures that became tests | Accepted. They keep their steps and checks. A renamed source's target is now a real one, and a name must outlast three restarts for one. |
| `test_hosts_are_upgraded_one_at_a_time_under_load` | Accepted. It lists the new feature. |

Of the 44 cases in `test_names.py` and `test_stale_guests.py` that need no libvirt, 39 fail on the programs of 798fa8f. The other five
guard a rightful guest. The new scenarios and the mutations were read, and not run. No promise is weaker in its words, but a guest
that was once on a host that is away may now [need a command](../../docs/guests.md#tickets) to be restored.

## The tests that changed with writing through

By someone who wrote none of it, from reading [the change](../write-through.md) and attacking its programs. No build with a guard removed was run, so that each new
test fails without its fix is the author's word. No limit or seed was eased. One promise is weaker, and one guard went that was still needed.

| Test | Verdict |
|---|---|
| The referee, `Histories`, `users/guest.cc` | Stricter: a power cut excuses nothing. `tests/history/` still excuses a lost write, and so does not hold the new promise. |
| The seeds, and the nemesis's damage | Accepted. They make the same draws. |
| Those that were removed | Accepted. Their subjects are gone. |
| Seven in `resumes.cc`, four in `test_resume.py`, and those turned round in `test_export_restart.py` and the device's tests | Accepted, and stricter: the same fault, and the write must be there. |
| The four known issues in `test_writing_through.py` | Accepted. Workloads and limits are the same. |
| Those aimed at a change that awaits its flush, at a record without FUA, at a new write or at the restart record | Needed, and as strict. The one on a deferred error now counts writes, and no longer looks at the medium. |
| `test_a_clone_with_another_serial_is_refused_however_recent` | Needed. It still shows the refusal, but no longer that the clone is untouched. |
| `a_recoverer_that_cannot_flush_yields_only_after_its_writes` | Needed, but thinner. It requires two writes and sets `last_lands` at the third, so its check of P2 cannot fail. |
| `..._although_its_guest_writes`, `RemovedPath.TheSameNexusInheritsItsKey`, `ACacheThatIsSwitchedOnAsAPathComesUpIsFlushed`, the kernel's lost cache | Accepted. |
| The mutations with a new run, and `old_copy_voids_nothing` with twelve seeds for one | Accepted. The old scenarios stay. |
| `test_old_run_directory.py`: the wait for two heartbeats | Needed. A younger copy differs in nothing that matters. |
| `test_with_no_keeper_only_the_spare_vouches_for_the_run_directory`, now turned round | **Not as strict.** With no witness an old directory is believed, and then hides a rollback of the LUN from a guest. No test shows that loss. |
| The mutation `heartbeat_waits_for_no_flush` | **Wrongly removed.** A flush can be slow with no resend, and one failed heartbeat then costs its host. The scenario passes because its flushes are quick. |

The seven guards whose code stays:

| Guard | Verdict |
|---|---|
| `flush_between_page_copies`, `flush_after_page_copies` | Accepted. Each copy is durable before the next step. |
| `failed_zeroing_is_flushed` | Accepted. Those blocks stay dirty, and are zeroed again. |
| `reply_needs_the_same_loan` | Accepted. A good reply to a write with FUA is true under any loan. |
| `joiner_spares_a_peers_journal` | Accepted. It still spares the guests of an older host, which compares its journal. |
| `release_flushes_every_write` | Should have a test, by reading. A failed write may be in the cache, the next holder may change part of that page without knowing, and a power cut would then ruin it. |
| `resume_checks_losses` | Thinner. The unit test holds only `judge()`: no test now has a resume refused because the LUN may have gone back, so `doubted_before` is unheld. By hand, six such resumes were refused, two of them for that doubt. |

### What followed

By the one who mended these, so it awaits a check of its own.

- [The heartbeat's guard](../bugs/failed-heartbeat-waits-for-a-flush.md) is back, and so is [the refusal of an undated directory](../bugs/old-directory-hides-a-rollback.md), with its tests.
- `a_recoverer_that_cannot_flush_yields_only_after_its_writes` now looks at the array as the job is given up, and also runs with two paths, of which the stuck write's goes. Without `resend_waits_for_old_copy` it breaks P2.
- `no_guest_is_resumed_once_the_lun_may_have_gone_back` holds `doubted_before`, across a further takeover too.
- `a_failed_write_takes_no_small_one_of_the_next_holder_with_it` holds `release_flushes_every_write`, but only by its flush. No run lost data without it: a release flushes as it marks the file clean, and so does the next holder's first change.

## The tests that changed with dead mounts, late keepers and two operators at once

By someone who wrote none of it. No limit, timing or seed was changed to pass. Of the new cases on real processes, 22 were run
on the old programs and failed; one more, which shows that a repair refuses no more than it must, passed. No mutation was built,
so where a verdict is from reading, it says so.

| Test | Verdict |
|---|---|
| The known issues that became tests in `test_between_daemons.py` | As strict, but for one wait: a guest now has 60 s to be answered after a restart, and had 12. That time is no promise, and the old faults hung for ever or gave an error. |
| `test_a_restart_outlasts_a_damaged_first_sector` | Stricter. The check must now pass, and a crash is tried too. |
| `test_hundreds_of_held_exports_do_not_stop_another` | Stricter. The old workload stays, and small writes are added. |
| `test_qualify_spares_a_second_lun_whose_data_begins_later` | Stricter: four cases, the refusal's words, and the blank LUN alone must pass. |
| `RepairFencing.OfTwoRepairsOnlyTheLaterLetsHostsIn` | Sound. With the old programs and the same race on real processes, both repairs succeeded and the first took the mark off, 3 times of 3, which breaks both of its checks. By reading, the last compare-and-write alone satisfies it: nothing tests that the loser stops writing within half a grace. |
| `Qualify.TwoAtOncePutTheDataBackAndBlameNoArray` | Sound, but narrow. Two old programs at once lose data and call the LUN unfit, which breaks both of its checks. Its stalls are 1 ms and 60 s, so the first never wakes in the midst of the second. With 21 or 25 s [both checks can still be broken](../bugs/two-qualifies-destroy-data.md). |
| `Qualify.TakesItsTagOffIfItCannotBegin` | No test of the bug: the old programs set no tag, and leave that sector alone too. It guards the new clean-up, which a real run with an unreadable window was seen to need and to do. It does not check that the tag was ever set. |
| `test_a_new_deadline_switches_no_feature_on` | Sound, by reading: the old command upgrades first, which the mounted host's lack of a feature refuses. It tries only a URL. |

The keeper's longer patience made a promise weaker, that every call fails after 20 s with no daemon, and has been
[taken back](../bugs/impatient-keeper.md). No other is weaker. Two statements say more than holds: that a stalled
qualification puts everything back, and that a repair [refuses the wrong backup](../bugs/repair-believes-another-volumes-superblock.md).

## The tests that changed with peers' reads, waiting writes and resizes

By someone who wrote none of it. No seed was changed, and one limit was. The 13 new cases on real processes pass on the new
programs, and 12 fail on the old for the reasons that they give. The unit tests were read, and not run.

| Test | Verdict |
|---|---|
| `WriteWaitsForSpaceUntilQemuNeedsAnAnswer`, now two | Needed, and stricter. Its second half required the bug: an error at a stop. The first is kept word for word. The new half still requires that the stop is answered, and also that each write is made once, that the slot is logged and that the ring is settled. |
| `test_a_write_that_waits_for_space_outlasts_a_stop_of_its_guest` | Stricter than the known issue that it was. It adds two kinds of migration, and reads the data back. |
| `test_a_guest_is_told_of_a_resize_after_its_qemu_has_reconnected` | Not as strict. The known issue waited 8 s, and this waits 30 s for a promise of one. It still fails without the fix, since that guest is never told. But the guest hears within 0.8 s, so nothing needs the longer wait, and it should be 8 s again. |
| `test_a_closed_file_can_be_written_while_the_array_unmaps_its_trim` | New, and weak. It passed in 3 runs of 5 without the fix. |

No promise is weaker. Two statements say more than holds: that a guest is told of a resize
[as soon as it runs again](../bugs/resize-untold-after-a-reconnection.md), and that a change of writer alone
[only says that a view may be behind](../bugs/peer-read-gets-eagain.md).

## The tests that changed with the fixes of fixes

By someone who wrote none of it. No seed was changed. "Run" means on the new programs; the unit tests and the models were only read.

| Test | Verdict |
|---|---|
| `a_port_that_answers_no_login_after_a_power_cut_is_soon_given_up` | Stricter: two resets again, not three. Seeds 23, 117 and 217, which had more, pass. |
| `test_open_files_wait_for_a_daemon_for_half_a_minute`, now a known issue | Accepted. Its steps and its 30 s are the same. The fix that it tested broke the promise of 20 s and was taken back, and the README lists the bug. |
| The mutations `cleared_commands_count_as_a_reset` and `reset_hides_no_failure`, now with 4 and 40 seeds | Accepted. The count only looks further for the failure without the guard, and both fail at seed 2. With its guard the second passes all 40. |
| `a_reader_that_got_its_lease_during_an_unmount_carries_on` | Stricter. The old case is kept, and one is added. It passes 20 seeds, and its mutation fails. |
| The mutations `lock_begins_a_turn` and `view_from_before_a_lock_is_not_kept`, removed | Accepted: their code is gone. Both scenarios remain and pass 10 seeds, and both fail without `reader_does_not_lag`, which is the old `writable_handle_does_not_lag` for every reader. |
| `test_growth_never_shows_zeros_or_an_early_end`, without its case for `cached_page_is_as_new_as_the_size` | **Weaker.** The check of the system is the same. But the second read that this guard stood for is still in `read_into_cache`, and no mutation shows any more that a test needs it. Only read. |
| `test_without_its_guard_the_end_is_wrong[truncate]` | As strict. No view is old now, so the mutation gets a test in which the truncate overtakes the read. That passes, and the old test remains. The mutation was not run. |
| `test_a_host_whose_clock_stood_still_does_not_answer_from_memory` | The same steps and check, moved into a class. Run. |
| `test_many_users_who_keep_reading_leave_a_thread_for_the_next`, `test_a_message_for_one_ring_leaves_the_others_on_their_worker` | New, but their limits were raised in the next commit, from 50 to 250 threads and from 640 to 1,024 sleeps. Both still tell the bug: without the fixes they count 500 and 2,496. With them they pass. |
| `test_a_socket_can_be_made_on_a_mount_that_only_a_container_sees` | It replaces a draft with a mount namespace, and takes the same branch by `/proc/PID/cwd`. It fails without the fix. No test goes through `/proc/PID/root`. |
| `slow_punch`, `punch_slowly`, `hang_logins_at` | Helpers that gained an argument or lent out a part. Their old callers get what they got. |
| `test_host_fails_during_a_handoff` | Stricter than it was: the operator's step can run in 5 of the 24 cases with a kill, not in all, and never for a socket. It is still weaker than before stale guests were refused, which is a recorded cost. Four cases were run. |
| `Qualify.TwoAtOncePutTheDataBackAndBlameNoArray` | As strict for its two old stalls, where one run must still succeed. In the five new ones both may fail, but then a third must succeed, and the data must be back in all. A successor now turns any failed check into an error, so for it "blames no array" holds by construction. |
| `spec/names.pml` | It follows the code's waits in `rmdir` and `create`. No assertion changed. |

One statement is narrower: that a first write is one round trip now holds only within a file's size. The code has been so since
a size follows its data, and that is a cost of that fix. The keeper's 20 s are as they were promised.
One statement says more than holds: that a guest which [outlives a forced unexport](../bugs/host-never-struck-off.md) counts as stopped.

## The tests that changed with moved addresses, clones and the recovery of kernel paths

Someone who wrote none of it asked of each: was the old one wrong, and is the new one as strict?

| Test | Verdict |
|---|---|
| `test_disks_that_a_stall_has_left_offline_come_back`, `test_two_volumes_that_swap_their_addresses_go_on`, `test_a_long_write_that_waits_is_split_for_a_narrower_path` | **Less strict.** Set-ups and faults are unchanged, but the limit went from 15 s to 120 s when they left the known issues. The old ones were not wrong: all three pass with 15 s on a busy machine. A recovery that took 100 s would now pass. The old limit should come back. |
| `test_a_takeover_ends_although_resets_are_slow` | **Less strict,** likewise: from 35 s to 120 s. It passes with 35 s. A dozen resets of 8 s would now pass, and only the unit test counts them. The old limit should come back. |
| `test_a_restart_beside_a_silent_path_is_quick` | It sends the signal itself, since `atsfs restart` now refuses and the old text would fail for that alone. Its limit is the same. It still fails, and passes with the stall left out. As strict. |
| `test_nor_does_a_name_move_with_its_address` | The same steps, now also with a default name, and with the guard off, where the writes must land. Stricter. |
| `test_a_portal_of_a_clone_is_not_kept` | Its last line is now an assertion. Stricter. |
| `KernelDiskTest.ALockHasOneHolder` and its fixture | They follow the constructor. Their disk has no LUN's name, so they no longer take the usual lock; `AnAddressThatPassesToAnotherLunHasAnotherLock` does. Together as strict. No test hands an owed reset from an older program's lock to the new one. |

No workload or seed was changed.

From the author of the change that restored them: all four have their old limits again, 15 s and 35 s, and pass.

### The new tests, without their fixes

The four that moved fail with the program of 6366beb within their old limits, and were not run for longer. So do
`test_a_restart_is_refused_beside_a_silent_path`, the clone's test and both kinds of name at a moved address. The new
unit tests pass, and four of the five turn their own guards off.

### Promises

Two things that worked are taken back, and the manual says both: a disk that an operator sets offline does not stay so,
and a given name does not follow its address to another portal group. The second
[costs more than was recorded](../bugs/address-changes-its-portal-group.md). That a daemon which ends with a write in the
kernel costs a reset [was not kept across an upgrade](../bugs/volumes-swap-their-addresses.md).

## The tests that changed last

By someone who wrote none of it. No limit, timing or seed was changed. One workload was, in `test_resume.py`.

| Test | Verdict |
|---|---|
| `a_recoverer_that_cannot_flush_yields_only_after_its_writes` | Stricter. The old check of P2 could not fail: it was armed by a third write, and the test demanded two. It passes 10 seeds, breaks P2 at seed 1 without `resend_waits_for_old_copy`, and still breaks P5 without `given_up_flush_is_no_progress`. The first of these is not in `mutations.toml`. By reading, the new wait would skip the test's own deadline if the first recoverer finished the job itself, but late. |
| `test_restarts_need_no_system_v_memory` | Stricter: the old case, and one without `keeper_holds_the_witness`. Run. |
| `test_an_older_copy_is_refused_with_either_witness_or_none` | Stricter: both old cases, and one with no witness. Its mutation moved to the test above, since a copy is now refused without that guard too. Run. |
| `test_with_no_keeper_the_spare_vouches_for_the_run_directory`, and `test_a_stop_and_a_start_need_no_system_v_memory`, now a known issue | Accepted. The cases with no spare demanded what [lost data](../bugs/old-directory-hides-a-rollback.md). The README lists the cost. The known issue keeps the stop, and not the kill. The first was run. |
| `test_a_write_that_was_never_answered_is_kept` | As strict. The old one waited for a flush that a worker no longer sends. It now holds that flush with `--workers=0`, and the write itself with workers. The checks are the same. All four cases were run. |
| `test_a_guest_whose_flush_failed_is_resumed_with_its_writes` | Accepted, but narrower: it runs with `--workers=0`, since its fault cannot reach a worker's guest. The steps and checks are the same. It no longer covers the shipped setting, where a flush that follows a write on the core can still fail, by reading. Both cases were run. |
| `Qualify.OnlyReadsALunThatIsInUse` | Stricter. With the guard it demands the same verdict, and also no compare-and-write. Without it the test must now see a write, where another verdict was enough. The old one threw if that run ended with an error. Run. |

The other tests of these commits are new. The three scenarios pass 5 seeds or more, and each fails at seed 1 without its guard.

### Attacks

- **A forced unexport.** A file export's guest stayed out after a restart (with locks or without), a kill, a stop and a start, and with a second disk on a socket: the run directory lists it.
  **A socket's guest did not.** After a restart it was migrated and served, 5 times in 5, and a Linux guest wrote over a peer's fsynced block. Without the restart it was refused.
- **An adoption's raise.** A truncate was cut off before its raise, by a kill or by an error, and the next daemon adopted the lease. A peer's stalled read had no zeros, in one run of each. By reading, the raise follows the replay, as it must.
  Not run: a map that is loaded again within one tenure, after a failed raise, would now scrub with none.
- **The heartbeat, the failing port and the witness** were read, and nothing was found. Only the witness was run on real processes, by its own tests.

## The tests that changed with appends and QEMU's other bytes

By someone who wrote none of it. No limit, timing or seed was changed. One check became weaker than it had to.

| Test | Verdict |
|---|---|
| `check_progress`, in `tests/history/checks/progress.py` | The old one was wrong for a full volume with guests on sockets, whose writes may wait for space until the inspector makes some. The run that showed it now passes. **But as first changed it is not as strict.** It forgives every run with `fill`, and those in CI have no such guest. Their loads last 45 s at most and the limit is 65 s at least, so no gap can be reported there any more. With the condition `settings.fill and settings.exports` it is accepted. |
| `test_qemus_locks_stay_out_of_the_record`, now `test_a_guests_locks_stay_out_of_the_record` | Accepted. The old one demanded the bug, for a program that is no guest. The new one makes the same calls from a guest's executable. It compares the record after the close too, and the record's version would show any write. Run. |
| `test_a_shared_lock_of_byte_100_keeps_out_a_peers_exclusive_lock`, a known issue | Accepted. Its case is now an ordinary test, for eight bytes and both orders. What is left is a known issue with a real QEMU, which fails as expected. |
| `Requests.submit`, in `tests/filesystem/floods.py` | A new argument, whose default changes nothing. |
| `tests/tree/saved_layouts.txt` | It follows the new field of a lock. |

The documents promise no less of exclusion. A shared lock of those bytes can now meet the record's limits, which is recorded as [a cost](../bugs/shared-byte-meets-no-lock.md).

The new tests on real processes pass. Each was also run with the programs from before these fixes:

| Test | Before the fixes |
|---|---|
| `test_held_appends_do_not_land_on_each_other` | One of its four cases fails. |
| `test_a_restart_does_not_refuse_a_write_that_may_have_begun`, `test_no_piece_of_an_asynchronous_write_overtakes_one_that_waits`, `test_an_append_is_not_refused_once_its_size_is_committed`, `test_a_root_that_is_ahead_of_its_leaf_shows_no_zeros`, and both new tests of locks | Every case fails. |
| `test_nor_do_many` | It fails in two runs of three. A limit below its 90 s would be surer: with the fix the whole test takes 7 s. |
| `test_a_truncate_between_the_pieces_of_a_write_leaves_no_gap` | It passes, so it shows no old bug. It guards the new wait. |

The new unit test of admitted writes was only read.

## The tests that changed for a noisy machine, and with the operator's tools

By someone who wrote none of it. No seed was changed. Limits and workloads were, in 6cb6ca0, and three of those changes are not as strict as what they replace.

### [The six that failed](../bugs/tests-that-failed-on-a-noisy-machine.md)

| Test | Verdict |
|---|---|
| `test_an_operator_follows_the_guide` | **Refused as it stands.** Its failure was not provoked, and the cause that is given is the qualification, before any fault. But 400 s became 900 s for every command and wait, those after a pulled cable, a dead host and a power cut too, and the whole story's limit was doubled. That 400 s exceeds every promised deadline does not make 900 s as strict. It would be as strict to give more time only to the blocks that format, and to count the 1,500 s from the end of the set-up. Read, not run. |
| `test_quick_run_fills_in_the_table` | **Refused as it stands.** The old one was wrong for `silent-path`: at 10,000 requests a second, a silence of 0.3 s leaves the machine 0.1 s. But the bound is lifted in every scenario. In `failures`, which did not fail, 4,096 requests are some 3 s of load against a grace of 5 s, so it failed if the survivors' guests waited for a takeover. Now it passes. It would be as strict to lift the bound for that one stream. That is by reading; the group that failed was run, and passes. |
| `test_migrations_and_growth_under_compound_faults` | **Not as strict.** The old one was wrong to rest on the toss of a coin. The checkers are the same, and so are the draws until the last ten seconds. But its demand for a copy also demanded that some image had got 140 writes, and a copy of a fresh image in the calm now meets it. A late delete under a writer becomes a copy too, in every history with this user. It should also demand that one image was worn out, whichever way the coin fell. One run passed, with 7 copies, of which at most 3 can have been owed. |
| `test_from_qualify_to_check` | Accepted. The limit is raised for one command, which meets no fault and has no promised time. Its assertions and every other limit are the same. Read, not run. |
| `test_vhost_fuzzer_finds_nothing` | Accepted, but narrower. Seed, runs, limits and assertions are the same, and memory is unmapped sooner, which hides no use after that. It no longer reaches the closing thread, or a connection's wait for a full closer, which `test_local_trouble.py` has. It passed in 78 s on a busy machine. |
| `test_a_seek_in_a_crowd_vouches_only_for_a_guest` | As strict. The wait is in the set-up, and keeps out a refusal that is right and is not its subject. Steps and outcomes are the same. Both cases were run. |

### Two earlier changes

| Test | Verdict |
|---|---|
| The fixture `file` of `test_kernel_memory.py` (6366beb) | As strict. It is the same wait, and a release that never comes now fails. The tests no longer race that release by chance, which none of them was about. |
| `crowd` in `test_random_sizes.py` (6fffb3b) | As strict. The default is the old chance, and the draws are the same. Only the new test gives another. |

### With `format`, the repair, `cp` and restarts

| Test | Verdict |
|---|---|
| `Reformat.SparesAVolumeThatIsMadeWhileItIsStalled` | As strict. `has_no_rival` now leaves out the looks that `new_lun` did. |
| The simulation's first format | The same as before, so its seeds stand. It does without the mark, which only the tests of `format` cover. |
| `test_a_stalled_format_spares_a_volume_with_timed_fencing`, `test_nor_is_it_if_the_slots_are_lost_too`, `test_ls_and_status_tell_of_a_lost_leaf`, `test_a_crash_with_timed_fencing_outlasts_a_damaged_first_sector`, `test_a_host_mounts_although_its_last_directory_is_now_another_hosts`, `test_cp_spares_a_file_off_the_volume_that_is_opened_just_before_the_rename` | As strict or stricter. They were expected to fail, and now must pass. |
| `test_a_wiped_volume_of_two_files_and_odd_journals_is_not_formatted` | Stricter. The volume that the old one made can now come only from an older atsfs, and stays a known issue with a test. |
| The known issue of a file whose growth was skipped, now two tests | Accepted. The old one staged a takeover by 0.2 on a volume that 0.2 cannot mount. |
| `test_a_restart_is_refused_if_the_copy_may_not_stand_in` | Accepted. Its old case now restarts, and has a test. It demands the same refusal of another volume's copy. |
| `test_no_restart_believes_a_copy_that_a_grow_has_left_ahead` | As strict: the old size, where it demanded a refusal. |
| `test_a_restart_outlasts_a_damaged_first_sector_just_after_a_peers_grow` | The same steps, but too few to close the issue: nothing is written in the new space. [If something is](../bugs/damaged-superblock-fails-a-restart.md), the restarted host cannot write there. |

The 16 cases in Python that stand for these fixes pass, and each fails with the programs of 6366beb. The new tests in C++ were only read.

No promise was weakened. Three things that worked are given up, and the documents say so: `cp --force` where there are no hard links,
`--timeout` as a bound on the whole of `status`, and the name of a sound file whose lease is damaged on a volume of 0.2.

### Since then

By the author of 6cb6ca0: the three that were refused have been changed as their verdicts ask.

## The tests that changed with mixed versions, `format` and a restart after a grow

By someone who wrote none of it. No limit, timing, workload or seed was changed to make a test pass.

| Test | Verdict |
|---|---|
| `test_no_restart_believes_a_copy_that_a_grow_has_left_ahead` | As strict. It demands the refusal again, where for a while it demanded the old size. |
| `test_a_restart_outlasts_a_damaged_first_sector_just_after_a_peers_grow` | Accepted. Its fix was undone, so it is expected to fail, and the README has the issue. The steps are the same; its wait for the guest is 5 s, which can matter only once a daemon starts. `test_no_restart_forgets_a_peers_grow` demands the refusal. |
| `test_cp_spares_a_file_off_the_volume_that_is_opened_just_before_the_rename` | Stricter. The old case stays, and one with no links is added. |
| `test_an_append_is_not_refused_once_its_size_is_committed` | Accepted. It went with its fix. `test_an_append_that_gets_enospc_does_not_land` has the same fault, and fails as expected. |

The [undoing of that fix](../bugs/refused-append-lands.md) is complete: nothing of it is left in the code, the tests or the changelog, and the architecture and the README describe the bug.

The 21 new or changed cases that must pass do. With the programs of 4671061, 17 of them fail; the other four guard what worked before.
`test_a_newer_daemon_switches_on_only_what_the_program_knows` was only read.

No promise was reworded. But P4 says that a QEMU which opened a held image is refused once a later holder has written, and [a standby](../bugs/standby-taken-for-a-target.md) now is not.

### What two earlier reviews asked

These are [the one on a noisy machine](#the-tests-that-changed-for-a-noisy-machine-and-with-the-operators-tools) and [the one on appends](#the-tests-that-changed-with-appends-and-qemus-other-bytes).

| Test | Verdict |
|---|---|
| `test_an_operator_follows_the_guide` | Done as asked, and accepted. Only the two sections that format have 900 s, and all else has 400 s again. The 1,500 s count from the end of the set-up. Read, not run. |
| `test_quick_run_fills_in_the_table` | Done as asked, and accepted. The bound is lifted only for the one stream of `silent-path`, in a quick run. Read, not run. |
| `test_migrations_and_growth_under_compound_faults` | Done as asked, and accepted. It demands 140 writes of one image, and a late delete is a delete again. One run of `all_kinds` passed, on a busy machine. A run that is too slow for 140 writes still fails, as it did. |
| `check_progress` | Done as asked, and accepted. It forgives only a run with both `fill` and `exports`, and CI has none. Read, not run. |

## The tests that changed with forced-off guests, early targets and sweeps

By someone who wrote none of it. Four known issues became ordinary tests, in `tests/guests/test_stale_guests.py`. Each of the four also
passes as it was written before. No seed or workload was changed to pass, but one wait is longer.

| Test | Verdict |
|---|---|
| `test_a_guest_that_was_forced_off_before_a_restart_is_not_served_a_newer_disk` | Accepted, and stricter: it demands a refusal, and has three cases for one. As before, it also passes if the migration fails. |
| `test_a_qemu_that_connected_before_the_first_claim_is_refused_after_a_write` | Accepted. It now waits for each release, so that no lease can be the reason for the refusal, and has a case with a restart. |
| `test_a_host_that_came_back_is_struck_off_an_image_that_nobody_held` | Accepted. It waits up to 60 s where the old one gave the host 5 s, so it does not hold the guide to "a few seconds". That is still far below the routine sweep. It has a second case, and reads the lease. |
| `test_the_target_of_a_failed_migration_cannot_write_although_nobody_cancels_its_name` | Accepted. Its case is one of four now. A source that had not written is a new known issue, which fails as expected. |
| `is_listed_as_stranded` | The same check, in two functions. |
| `tests/guests/test_export_guards.py` | Four new entries, each of which selects one test. They were not run. The sweep has none. |
| `tests/tree/saved_layouts.txt` | It follows the new field of an export's record. |

All 20 new cases pass. With the programs of 6366beb 18 fail. The other two, of `test_a_second_disk_that_is_yet_to_be_written_is_not_taken_for_one`,
show no old bug, and guard the new lock.

The guide to guests took back two things, both recorded as costs. A new name no longer undoes a cancellation on an image whose guest
has [once gone on after a switchover](../bugs/late-target-without-locks.md), and a save to a file counts as one. And a resize refuses a
QEMU that [was started early](../bugs/target-before-the-first-claim.md) on a free image.

As first written, the known issues claimed too much: a left-over target could still write in two more cases, and two ways to make a
snapshot [left its base open](../bugs/overlay-without-locks.md).

## The tests that changed with durable claims, recorded releases and the kept slot

By someone who wrote none of it. No limit, timing or seed was changed. One workload was, and one check of the referee allows a little more.

| Test | Verdict |
|---|---|
| `FenceWatcher::require_a_need` | Accepted. It dates each slot's silence by that slot, which changes nothing for a life with one slot. For a life with two, the old one blamed a peer that had kept the rules, and the new scenario blames the host. Eight mutations of needs still break P8, four of them by this very check. |
| `Referee::check_reset` | Accepted, though it allows more: a reset at most 300 ms after its sender read that one slot while it was being drained. It still counts against the victim's allowance. The old one was wrong, since the sender waits up to 200 ms between the two, and it does call the new scenario broken. All 18 mutations of P9 still break it. That seed 866 was this race is not proved, as its file says. |
| `Repair.AppliesAJournalThatIsNewerThanARestoredSlot` | Accepted, but its workload lost a host. The old one now stops at the referee's P3: the restore lets the number of a life that had left, and written no journal, come again. With only that check off, the old workload passes every assertion, so it hides no loss. The assertions are unchanged. To make the referee forget such lives at a restore would have kept the workload. |
| `DamagedTakeover.WritesNoMapThatTheVictimHadReleased` and `NorOneWhoseRootHasAStaleCopyAndASpoiltOne` | Accepted. They wipe the release, or they would no longer reach the older rules, and their assertions are unchanged. The first one's new 3 s come before its workload. |
| `DamagedTakeover.NorOneWhoseRootHasAStaleCopy` | Stricter: it runs with the record and without. |
| `DamagedTakeover.NorOneWhoseRootHasTwo`, and its wrapper in `test_restored_superblock.py` | Stricter: it is now an ordinary test. It fails with a replay that passes over releases. |
| `test_a_host_whose_slot_cannot_be_read_answers_its_guests` | Stricter: it is now an ordinary test. **But it is weak.** With the programs from before the fix it passed in 2 runs of 8. It takes any answer, so it should also demand the rejoin. Nor does it try to resume the guest. |

Each of the four new mutations breaks its promise, and the five new scenarios pass for 20 seeds each. The new known issue fails as expected.
No new test covers a release in a full journal, a release that the array refuses, or the release before a renewal.

The documents promise no less. Two recorded costs were too low when this was written: see the attacks on [the release](../bugs/replay-guesses-a-release.md) and on [the unreadable slot](../bugs/unreadable-slot.md).

## The tests that changed as two fixes were undone

By someone who wrote none of it. No limit, workload or seed was changed to make a test pass.

| Test | Verdict |
|---|---|
| `wait_for_release`, in `tools/lab.py` | Stricter. The old one looked at the volume's first file, and this demands exactly one of the name. Its users in `test_kernel_memory.py` assert what they did. Those were read, not run. |
| `run_atsfs`, in `tests/history/clients/mount.py` | As strict. No check changed. The client makes no descriptor inheritable, so the exec still closes each. Read, not run. |
| `test_host_fails_during_a_handoff` | As strict. Only `releasing` does without the answer to `migrate-continue`. That also hides a refusal, but the step must still see the source's change of the lease held. Its cases pass. |
| `test_a_forced_format_spares_a_host_that_mounts_as_it_sets_its_mark` | Stricter. The two old cases stay, and one with reservations is added. |
| `test_a_cache_that_is_lost_without_its_notice_takes_no_write_with_it` | Accepted. The two cases with the guard on are as they were. With it off the writer may fail only if the log says that the LUN went back, and the write must still be lost. Read, not run. |
| `so_it_does_after_a_checkpoint_that_failed` | New. The scenario whose steps it shares has the same stall and checks as before. Read, not run. |
| `test_a_host_whose_slot_cannot_be_read_answers_its_guests` | Accepted. [Its fix](../bugs/unreadable-slot.md) was undone, so it is expected to fail, and the README has the issue. Its steps and waits are the same. The sentence that left the reference had come with that fix. Read, not run. |
| `test_a_standby_keeps_a_shared_disk_when_the_other_guest_is_started_again` | Accepted. [Its fix](../bugs/standby-taken-for-a-target.md) was undone, which makes P4 true as it is written. It fails as expected, with the same steps but for how it waits for the release, and the README has the issue. |
| `test_a_source_that_began_under_a_writer_does_not_overwrite_its_target_on_one_host` | New, and passes. It was not run with the fix that was undone. |
| `test_a_source_without_locks_does_not_overwrite_its_target_on_one_host` | New, and fails as expected. The README has the issue. |
| `test_a_sound_image_is_released_while_another_keeps_the_journal_full`, `test_nor_does_a_full_array_hold_up_a_release` | New. Both pass, and both fail with the programs of 4671061. |
| `test_a_host_with_an_older_run_directory_does_not_vouch_for_its_guests` | New. Any QEMU on the machine keeps that host listed, so beside other tests it cannot show that its own guest was counted. It cannot fail for that reason. |

A forced format, which now always reads the slots again, still went through after a stop, after a host's death, and with a slot that could not be read.

## The tests that changed with sources and snapshots that take no locks

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `test_the_target_of_a_failed_migration_cannot_write_although_its_source_had_not_written`, no longer a known issue | Stricter: ten cases, and the target's write must fail, both before and after the source ends. Its wait for the release only makes sure that nobody holds the image. Run. |
| `test_a_source_without_locks_does_not_overwrite_its_target_on_one_host`, replaced by `test_after_a_migration_without_locks_on_one_host_only_one_side_goes_on` | Stricter: twelve cases, and the loser can neither write nor read. Its target now starts paused and is continued. Targets that run at once were tried by hand. Run. |
| `test_a_snapshot_that_qemu_formats_keeps_writers_off_its_base`, no longer a known issue | As strict. The steps are the same, and the check is that of the other snapshots. Run. |
| `test_a_guest_that_has_no_lease_keeps_out_a_peers_exclusive_lock` | Accepted. The old guest held no lock, so the test asked for something wrong. The new one first shows that the lock is refused on the guest's own host. It fails as expected. |
| `test_a_host_whose_slot_cannot_be_read_answers_its_guests` | As strict: the same fault, times and check. Only the peer starts later. It fails as expected. |
| `test_sendfile_on_a_stopped_host_gives_no_old_bytes` | Stricter: five rounds, of which each must be right. A round's first read may now be repeated until it gives the new byte, which only prepares the round. It fails as expected. |
| `test_sixteen_paths_can_all_go_and_come_back` | Stricter: four tries, of which each must be right, so no failure is tried away. Not run. Each try leaves its emulated host running, and all share one time limit. That matters only if the bug is missed repeatedly, or once it is mended. |

The new tests wait for conditions, not for times, and nothing was seen that would fail at random. The first three above were run with QEMU 10.0.

No promise became weaker. But the documents said too little in two places, as [the attacks](../bugs/source-that-had-not-written.md) showed: a source that goes on
did not always refuse its target, and the cost to guests that share a disk is not confined to one host.

## The tests that changed with the note of the settings and mended journal pages

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `test_a_stalled_qualify_spares_a_volume_that_is_made_by_force` | Accepted for what it now shows, but **its fault is milder**. It held a write in the fabric until the format had ended, and now holds the reply. No wait can outlast the old fault, which has joined the known issue of timed fencing; that issue's test has no `qualify` in it. The new limit on time is a lower one, so noise cannot break it. |
| `test_a_restored_superblock_keeps_the_later_deadlines` | Stricter: it is now an ordinary test, and also reads sector 0. It and its neighbours look only at the exit code of `check`, and so missed a warning that the note caused. |
| `test_nor_is_one_that_an_older_atsfs_has_made` | Stricter: an ordinary test, with a second size, and it demands the reason for the refusal. |
| `test_the_loss_of_a_journals_last_page_is_not_silent` | Accepted. It demands the data, where an error would have done. Its fault now hits only the journals, and not all metadata. It fails with the programs from before the fix, and passed 6 runs of 6. What stays open is `LastJournalPage.IsStillLostInSilenceIfBothCopiesAreDestroyed`. |
| The scenario `a_journal_that_is_misread_leads_into_no_reused_block` | Accepted, by reading. It destroys the pages that it had damaged, or they would be mended and the rule not reached. Its checks are unchanged. |
| `test_a_restart_resets_the_lun_if_an_observer_took_the_old_key` | Accepted. It needs `--this-host` to replace the key, and its assertions are unchanged. |
| `test_nor_does_a_command_that_writes` | Stricter: an ordinary test, which also demands that `evict` fails. |

No promise became weaker. Two things became harder for an operator, and both are recorded: a command that writes on a kernel device must know the host's name after a crash,
and no daemon starts by a restored superblock that has lost a setting.

## The tests that changed with the witness's key, refused appends and set times

By someone who wrote none of it. Four known issues became ordinary tests. Each test below was run and passes, as do those of live migration and of libvirt.

| Test | Verdict |
|---|---|
| `test_a_host_with_an_empty_run_directory_does_not_vouch_for_its_guests` | Stricter: the target must not even start, also after a restart. Other tests' QEMUs count too, so on a busy machine it could pass although its own guest was missed. `test_a_forgotten_guest_is_known_by_its_executable` covers that. |
| `test_an_append_that_gets_enospc_does_not_land` | Stricter: it watches the size throughout, and then grows the file in four ways. Its restart comes only after both records have landed. By reading, a daemon that is killed before that keeps the append, as a host that dies does. |
| `test_so_does_one_whose_victims_slot_has_been_taken_again` | Stricter than the known issue that it replaces: it demands the message and a second eviction that works, and adds the case with no free slot. |
| `test_a_write_just_before_a_crash_moves_a_time_that_a_peer_has_set` | Accepted, but narrower. It sets the time again until the writer has read the inode, so a writer that heard only now and then would pass. It also waits up to 20 s for the new time. The stalled writer stays a known issue. |
| The fixture `disguised_target` | Stricter: one more case, and the others are the same. |
| `remove_witness`, in the lab | It takes a segment with any key now, but still only the one that the lock names. |

One promise is weaker: a peer's `utimes` of a file that is being written takes up to 5 s, and not 2 s. It is recorded as a cost.

No cause of random failures was found. A census sees every QEMU on the machine, but only a lab whose run directory was removed or put back takes one. Each lab has a random path, and so keys of its own.

### Attacks

- **A refused `rm` on a peer** costs a suspended guest its resume. Before, it removed the image.
- **A user who takes the witness's key** before a boot's first mount can have rightful migrations refused. That is new, and loses no data.
- **A refused asynchronous append of 2 MiB** left a MiB of zeros and then its second half, in 3 of 6 runs of 20 s, and in 3 of 10 before the fix. By reading, a piece shares the fate of the one before
  it only while that is growing the file. That cause was not confirmed.

## The tests that changed with second migrations and left-over QEMUs

By someone who wrote none of it. One changed test and two rewritten ones ask for less than they did.

| Test | Verdict |
|---|---|
| `test_source_never_writes_again_though_the_targets_host_is_killed` | Accepted, and stricter: `cont` must now fail for a raw image too. It no longer sees a running source's write refused. |
| `test_a_source_that_its_successor_made_let_go_is_never_ended_and_never_writes` | Accepted. QEMU cannot do the step that went, since `cont` has failed, and the checks are the same. It does not assert that failure. |
| `test_but_a_guest_that_never_writes_keeps_its_disk_through_failures_and_migrations` | Not as strict. It demanded that a guest migrates beside a left-over target, which the fix broke, and now it ends that target first. The cost is recorded, but the old demand should be kept as a test that is expected to fail. |
| The expected failure of an old source with no locks | Accepted. The new test demands the refusal itself, in both ways, and the old one passes as it was. |
| The expected failure of a second migration on a socket | Not as strict. The new test waits until the host is listed, and the old one still fails as it was. It should be kept, as the test of those seconds, which have none. |
| The expected failure of a forced unexport | Not as strict, likewise: the old one still overwrites the newer disk. |
| The expected failure of a snapshot that was taken as a guest ran | Accepted. The old one passes as it was, and the time while the host is away has a new one. |
| The expected failure of a guest that is served again | Accepted, and stricter: it no longer waits for 3 s. |

The guide to guests gave up one thing, and says so: beside a left-over QEMU, no guest is restored, and none migrates that has no locks and has not written that disk.
Two of its new sentences said too much: that an old source's `cont` fails, and that a host stays listed until the process ends. See [the attacks](../bugs/second-migration-clears-a-stale-guest.md).

The 16 new cases passed four times out of four on a busy machine. Two of them pause the hosts for a copy of the LUN with a stale window of 6 s, so a much slower copy would bring a takeover that they do not mean to have.

## The tests that changed with what a repair leaves behind

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `wait_until_listed` in `test_second_migrations.py` | As strict: the same condition and the same 60 s. It now fails by an assertion. Not run. |
| `test_a_stalled_repair_does_not_undo_a_grow`, replaced by `Repair.UndoesNoChangeOfTheSuperblockSinceItBegan` | Accepted. Both are new with the fix. The second also covers the verdict on draining, and demands that sector 0 is unchanged. It is weaker in one respect: it changes the superblock after the plan is made, not before the repair looks for hosts, and it does not read data back. The case with real processes was run by hand, and passes. |

The other tests are new. They kill hosts after an fsync and wait for no time, and nothing was seen that would fail at random. All of `tests/check` in Python passed on a heavily loaded machine.

No promise became weaker. Two costs are new and are in [the guide to repair](../../docs/repair.md): a root directory that is made again is closed, and more files are set aside.
The second is [wider than was first written](../bugs/repair-keeps-name-after-a-wiped-journal.md), and the same attack found a road on which a file that has lost data keeps its name.

## The tests that changed with requests that a restart cuts, and with the guide's hosts

By someone who wrote none of it. No limit or seed was changed, and no test was removed.

| Test | Verdict |
|---|---|
| tests/tree/saved_layouts.txt | As strict. It lists two new fields, under a new version. |
| `test_an_operator_follows_the_guide`, whose hosts now have one processor | As strict in its steps, checks and limits, and its daemons have as many workers as before. It no longer runs a host's programs in parallel, which it never checked. The failures that this avoids were shown with no atsfs. Not run. |

The new tests of replayed names, unlocks and targets passed on a very busy machine. Three wait a fixed time, to aim a restart. One that
misses should pass, so they may prove less on such a machine, but were not seen to fail. The two new known issues' tests were not run.

No promise became weaker. The documents now state two limits that were there before: the seventeenth restart, and a write to a file that a dead daemon has just replaced.

## The tests and documents that changed with early targets and the operator's tools

By someone who wrote none of it. No existing test was changed, moved or removed. `saved_layouts.txt` follows a new field of a token, and the version of the saved state was raised with it.

| Document | Verdict |
|---|---|
| The guide to guests, and P4 | Stronger. Three new refusals are stated. A fourth, of a guest that shares an unwritten disk, was only in [its bug's cost](../bugs/failed-cont-clears-a-local-source.md). |
| `format` refuses a LUN with data; a copy keeps its limit; damage fails only what it concerns | Each now has an exception that points to a known issue with a test, so the promise stands and is listed as broken. No fix was tried for any of the three. |
| A restart by needrestart "is as safe as the reload" | Withdrawn. It was untrue, as the known issues already said. |
| `qualify`'s exit status | Weaker in a small way: 3 was promised for any LUN that could not be tested, and one that cannot be reached gives 1, like one that is unfit. The words were fitted to the program, with no known issue. 0 still means fit. |
| `EINTR` and `EBUSY` end when a file is opened again | Weaker for a file export that has a writer, with no known issue or test. [Its bug](../bugs/reader-keeps-an-export-old.md) says why that cannot be mended. |
| The guide's file takes any option; an error of `upgrade` may come after its change | Only more exact. |

The 28 new cases of arrivals and of an export's reader passed four times out of four on a busy machine, and none was skipped.

## The tests that changed with a lost cache and sixteen paths

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `test_a_cache_that_is_lost_without_its_notice_takes_no_write_with_it` | Accepted. With the guard on it is unchanged. With it off, and only once the daemon has said that the LUN went back, it no longer demands exit status 0; the check of the data stays. It passed 8 runs of 8, none of which took that branch. A copy that waits for a heartbeat before the pause took it more than a dozen times and passed it each time. The daemon always ended with 1 there, so the old test failed whenever a heartbeat was lost. |
| `test_sixteen_paths_can_all_go_and_come_back` | As strict: four tries, each of which must write. It was run once, and failed as expected. |
| `saved_layouts.txt` | It follows the token's new field, with a new version. |

The other tests of these fixes are new. They wait for conditions and set no tight limit on time. No promise became weaker, but README's known issue on shared disks with no locks has grown by a case that once worked.

## The tests that changed with left-over QEMUs again, and with a journal's start

Reviewed by someone who wrote none of these changes.

- `test_but_a_guest_that_never_writes_keeps_its_disk_through_failures_and_migrations` no longer kills its left-over target. **Accepted:** it is as strict as it was at first. Read, and not run.
- The expected failure for a target whose host was fenced first became `test_and_is_refused_if_the_fence_came_first`, and one with a stop and a start took its place. **Accepted.**
  The new test waits for the listing, which the old one did not; the seconds before a listing have expected failures of their own.
- `test_the_loss_of_the_first_pages_since_a_restart_is_not_silent` is no longer expected to fail. **Accepted:** it asserts the same, and passes.
- `test_a_sound_image_keeps_its_name_after_a_restart` is now expected to fail. **Accepted.** Its workload is the same, its check of the data is still a plain assertion, and the README names it.
  It had passed only by the rule that hid a loss, and to set a sound image aside is the lesser harm.

No promise became weaker. The new tests that were run did not fail on a busy machine. Two sleep for 3 s so that a wrong listing can appear, and on a slow machine they could only pass wrongly.

## The tests that changed with a hang and with a history's false alarm

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `test_a_root_that_is_ahead_of_its_leaf_shows_no_zeros` | As strict. Another process makes the same three calls, under the same stalls, and the assertion is the same. It passed 3 runs of 3. With the fix's branch cut out of the program it read zeros in 5 of 5. The descriptor that the test still holds is read-only, so its close waits for nothing. |
| `check_progress` | Accepted. It forgives one thing more: on a full volume with migrating guests, the part of a gap that lies after the load. Those guests use sockets, whose writes wait for space as promised. A gap during the load, a request with no answer, and a host that saves nothing after its last fault are judged as before. No run in CI has both options, so each is judged as before. The three new stories fail with the old rule. As with `--exports`, the excuse goes to every host of such a run, whether or not its socket was waiting. |
| `test_a_write_just_before_a_crash_moves_a_time_that_a_peer_has_set` | Stricter. Without `peer_restarts` it has the same hosts, steps and limits. With it, it fails with programs from before the fix, though at its last wait and not at the wait for the writer to hear. Both cases passed 3 runs of 3. |

## Verdicts on the tests that changed with repeated resets and wiped rings

By a reviewer who wrote neither change.

### `test_check_raises_no_false_alarm_under_faults`

It ran seeds 1 to 200, and now runs 1 to 201 without 54. **It is as strict on 199 seeds, has one more, and is weaker on seed 54.**
The test was not wrong: that seed breaks P9, and still does. So this is an open bug that is recorded, and no fix.

Seed 54 still runs, in `test_nor_do_resets_keep_each_other_going_while_an_abort_is_slow`. Any failure but "reset the LUN with no cause" fails that test outright,
so it hides no false alarm that the run reports. But a run reports one broken promise, so whatever would be judged after that one no longer is.
To run one seed to a process loses nothing. The seeds are fixed, so neither test can fail at random.

Seeds 54 and 201 were run for this review, and the other 199 were not.

### `test_every_reset_has_a_cause`

It was expected to fail, and its two seeds are now in `regression_seeds.txt`, where they must pass. That is stricter. Both pass.

### `test_a_sound_image_keeps_its_name_after_an_earlier_repair`

It had to pass, and is now expected to fail. **That is weaker,** and is the price of doubting every ring that may have been wiped.
The README lists it. A sound image that is set aside is better than a silent loss, so the change should stay.

### The resetter, by reading only

- A reset counts only once a reply with a good status has come. One that is no longer wanted returns an error.
- The takeover turns that error into success only if the victim's slot says that it is drained. Otherwise it has given the job up, and nobody reads the result.
- A repetition takes a new number, so it serves only callers that came before it was sent. Those that waited behind an abandoned reset send their own.
- The question is asked out of turn, so a read that needs a reset can get one. If the read hangs, the takeover's deadline yields the job.
- A kernel path's count of failed resets belongs to the path, so it lasts across the question, and a refusal still ends the loop.
- A caller with no question repeats its reset as before.

### Wiped rings

After two restarts and ten writes, the slots were wiped, and both copies of the ring from a given page to its end.
From pages 3, 6, 9, 16 and 100 nothing was lost in silence. From pages 11, 12 and 13 the file kept its name and had lost its last three, two and one writes.
The programs from before the change do the same. It is the README's known issue of a journal's last pages.

## The tests that changed since c9a541fd

This covers every change to an existing test, checker, harness, model or table, and to `san/`, from c9a541fd to 8373f2b1.
The verdicts are model-labelled, by a reviewer who wrote none of the changes. They come from reading, unless a line names a run.
All runs were on a very busy machine. *Sanctioned* means that the behaviour was meant to change, and that the changelog or the manual says so.

### Weaker, and now restored or shown

| Change | Verdict |
|---|---|
| `slow_start.py` slows migrations until the daemons have seen the connection | It hid that rightful guests are refused: see below. `test_a_guest_arrives_although_no_poll_saw_its_connection` is expected to fail. |
| `BareQemu` slows even those that need no poll | None of its migrations ran at full speed. `test_quick_migrations.py` has some, with locks and with `--from`. |
| The test of one copy of a new journal waits for the filling | The old case still fails, and had no test. It is back as `test_one_copy_of_an_unfilled_journal_is_enough_for_a_takeover`. |
| L15's test passes, and its program is now `qemu-io` | Stricter for data. What is left had no test: `test_an_append_by_an_executable_named_like_qemu_keeps_a_peers_zeros`. |
| L17's test passes | Stricter. What is left had no test: `test_format_finds_data_between_its_samples`. |
| W11's tests were removed | Sanctioned while the writer has the lease. Before its first write the story can still be told: `test_times_set_by_peers.py`, which passes. |
| W13's tests were replaced | Sanctioned. The caller with a capability had been dropped, and its refusal is now asserted. |
| `test_a_guest_that_was_forced_off_stops_no_migration_once_it_has_ended` was not changed | It had worn away, since a refused target now starts and completes too. The target must now write. |

#### How a connection is missed

Bare migrations over a Unix socket, with no `--from`. The daemon was built a few commits before 8373f2b1.

| Case | Refused |
|---|---:|
| Locks, 45 to 130 ms | 0 of 22 |
| No locks, 9 to 102 ms; the longest that was refused took 34 ms | 7 of 36 |
| No locks, 0.3 s | 0 of 16 |
| The target's daemon is paused for the copy | 0 of 6 |
| The same, and the target has `-S` and `late-block-activate`; with locks or without | 4 of 4 |
| No locks, and the source's daemon is paused for the copy | 1 of 2 |

So a pause of a daemon does it too, and not only a short migration. `cont` on the source worked in all 16 repeats of the new test.

### Weaker, and left so

| Change | Verdict |
|---|---|
| `FenceWatcher::require_a_need` | Sanctioned, but the checker is wider than the rule. It counts any host that has been silent for a third of a grace, not only those that fell silent within 2.5 heartbeats of the victim, and it counts a host with two slots twice. Only `a_host_that_did_not_fall_silent_with_many_waits_for_a_need` holds the bound. |
| Three mutations match "the LUN has gone back in time" | Looser, but the authors' reason is true. With `new_session_looks_for_recent_changes` turned off too, in a debugger, they break P6, P1 and P1 as before. To demand that again, a run must be able to remove two guards. |
| L14's test allows a second try | Only for progress, and docs/filesystem.md allows several. The refusal is stricter: it has the same thread too. |
| Histories: `is_kept_by_a_ticket` | A new excuse for `EBUSY`, with the deadline of a handoff's. It also excuses after a word that failed, and on the source's host, where `check_rightful_guests` judges the guest. |
| Histories: `ends_of_idle_successors` | Sanctioned: a target takes the image without a write. A falsified story bounds it. |
| Histories: guests on files always get a word | They have no connection, so that carrier never meets random faults here. No run demands that `check_rightful_guests` judged anything. |
| spec/resume.pml | It now assumes what two guards used to show. tickets.pml proves that, for two QEMUs. |
| `test_a_removal_that_is_refused_holds_up_no_write` | That refusal is gone, which is sanctioned, so the test shows little. |
| The guide's map logs in by itself | Sanctioned. No test runs kernel paths beside multipathd, and docs/storage.md says so. |
| Two tests of the `cancel` field were removed | It went with its code. Only programs from before c9a541fd need it. The changelog does not say so. |
| Seeds fill their journals only in one range | Not declared. Old seeds lose nothing, but most seeds do not run what is shipped. |

### Sanctioned changes of behaviour

| Change | Verdict |
|---|---|
| A cancelled target is no longer refused, but one whose source went on is | Sanctioned, in two scenarios, `test_leases.py` and the histories. |
| The tests of a refused `rm`, `mv` and `cp --force` became one | Sanctioned. The stale guest must still not write, in six cases. |
| `Fleet.wake`, restores, copies and second disks give `--unchecked` | Sanctioned. `test_unlisted_guests.py` has a restore without it. |
| Sources are guests, targets have `--from` or a name, and waits for a free image wait for a hold | Sanctioned: a guest with no locks holds from its open. |
| Early clients of a socket have `-incoming` and a ticket | Sanctioned: one that boots needs none. |
| libvirt's `--xml` comes from `dumpxml` | Sanctioned, and hand-written XML has a test of its refusal. |
| Tests and mutations of the list, the census, System V memory, `Occasion::run` and ring stamps went | Sanctioned. None of the seven mutations' guards is left in src/. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `san/` | Not kinder. It gains a delay that is zero by default, and a harsher preset. |
| `assert_cannot_move` in place of "no target starts" | As strict. With a false word added, all 11 cases on a free image went red. Four more stayed green, since another guest holds the image. |
| The known tests of guests, sockets, W5, reloads, the keeper, torn writes, the superblock and a full array lost their marks | The same demands, or more. |
| The test of a rollback after a heartbeat | Stricter: it is no longer conditional. |
| The tests of a refused append | The old fault passes, and a harder one is expected to fail. |
| Two known seeds | They are regression seeds now, and each cause has a test. |
| `unmount_forgets_no_record` has 1,500 seeds, not 300 | As strict. It must break the same promise, and the run with the guard grows to 1,500 too. |
| Three mutations have `--count 2`, and `handoff_name_is_adopted` another scenario | The same promises. Their runs with the guard have three seeds. |
| The tables were split | Compared by a program: no other row of 270 mutations and 73 rare paths changed. |
| New ranges of seeds | No kept seed lies in one. |
| `a_victim_may_be_drained_between_a_look_and_a_reset`, `hosts_at_rest_...`, `SimulatedCluster::start` | One more fault, one more case, and less help. |
| `a_second_name_waits_...`, `a_target_outwaits_...`, `a_disk_is_first_written_...` | The same limits. The cases with no wait and with a lingering source have tests of their own. |
| The fullest slot has 48 regions | That is all that the tidier writes. |
| LIO admits every host's observer; kernel tests set `ATSFS_TEST_KERNEL_PATHS` | The same assertions. |
| The fuzzers, the format's document, the repair, the count of key commands, the list of features | The same or stricter. |
| `test_workers.py`, `test_kept_exports.py`, `test_set_aside_images.py`, `test_hostile_tenants.py` | Other ways to the same assertions. |
| Emulators have reserved cores, ports stay bound, and lanes are gone | No limit, workload or seed changed. |

### The runner

No way was found for `./dev test` to succeed after a test has failed, crashed, hung or been left out. Each test must report exactly once,
after its teardown, and a job's exit code counts as well. A failed collection or build ends the run.
As before, a skipped test and a known issue that passes do not fail it. `./dev test TEST` guesses from the source what to build, so it could run an old program.

### Later changes, reviewed by somebody who did not write them

| Change | Verdict |
|---|---|
| In `scenarios/fleet.cc` a guest calls `begin_run()` after its lock | As strict. The mount and the socket export both do so, and no assertion changed. |
| The first writer of `a_writable_handle_notices_that_a_tidier_now_writes` is no guest | Stricter, by reading: no change of ticket now does the guard's work. Its checks and its mutation are the same. |
| `test_nor_can_it_if_its_source_kept_its_descriptor` and `test_a_paused_target_without_locks_gets_no_target_once_its_disk_is_written` cancel the name before the source ends | As strict. A cancellation voids no ticket, so the later write must still do that. The assertions are the same. |

### That reviewer's own changes, which nobody else has checked

| Test | Change, and why it is as strict |
|---|---|
| `test_a_target_that_has_not_written_outlasts_a_resize_and_a_failed_migration_of_its_own` | It waits until the target holds the image, which is free for only 0.1 s. That is one more demand, and the rest is the same. |
| `test_a_guest_that_saw_no_cache_is_flushed_though_its_note_has_gone` | Its guest arrives from no source, so its export has `--unchecked`. It is about flushes, and the assertions are the same. |
| `test_the_name_of_a_failed_migration_does_not_keep_out_the_next_target` | New, for [a bug](../bugs/old-name-kept-out-the-next-target.md). The test that found it is unchanged. |
| `test_target_whose_guest_has_no_rings_yet` | Its migration crawls until both daemons have seen the connection, which alone carries this ticket. The assertions are the same. |

## The tests that changed with snapshots, mending and status pages

The verdicts are model-labelled, by a reviewer who wrote none of these changes. They cover every test that
was changed after deaf6675, up to 0a68db05, and the last few before it.

### Strictness that was lost, and is back

| Test | What was lost | Now |
|---|---|---|
| The budgets' meter | It ignored all commands to the status pages, so a page for each request would have passed. A page comes every five beats and the third cheapest of 24 requests is judged, so nothing needed that. | The exception is gone, and all budgets hold. |
| `test_an_asynchronous_append_that_fails_leaves_no_zeros` | Its 20 attempts became 12. Where the bug is still open, 12 runs needed 54 attempts to hit it, so 12 attempts miss it one time in twenty. | 20 again. |
| Three tests of `test_between_daemons.py` with `--no-mending` | They hold for that option. But nothing showed that hosts as shipped keep a grow across a damaged first sector. | `test_mending.py` requires the larger size and a clean check, after a peer's grow and after one that reached only the copy. |

### Weaker, because the behaviour changed

| Test | Verdict |
|---|---|
| `test_a_target_is_not_refused_when_another_guest_of_its_shared_disk_is_saved` | Accepted. A saved guest with no locks that has not run beside the writer now needs `--unchecked` to go on. The host cannot tell it from a stale guest, and a refusal loses no data. The test asserts the refusal, and its last check is unchanged. The changelog lacked the step, and has it now. |
| `the_death_of_32_hosts_costs_two_resets_at_most`, `hosts_that_die_within_two_seconds_share_one_reset` | Accepted. They now need all hosts together. The old workload passed only because hosts that nobody needed were taken over, against P8. It is kept as `needs_for_32_dead_hosts_may_come_over_eight_seconds`, with 8 resets in place of 2. The checker lost its excuse for such takeovers, and so is stricter. |
| `hosts_that_boot_with_new_initiator_names_wait_for_room` | For the same reason it misses its minute. Its limits are unchanged, it is a known issue, and a second scenario bounds the miss. |
| `test_a_guests_locks_stay_out_of_the_record` | Accepted. It takes all locks and then tests them, as QEMU does. A test before the lock for writing now publishes them, which a new test requires. |
| Two tests of `test_libvirt.py` | They allow the hook's one attribute, and none of libvirt's. |
| The simulation's `fence_watcher` and `guest` | Accepted. Only runs with destroyed pages, all new, get the excuses. One is wider than it need be: after the first damage, no takeover of that run needs a cause. |

### As strict

| Test | Why |
|---|---|
| `test_without_its_guard_an_append_misses_the_end` | A second rule now refuses the gap with `O_APPEND`. It still shows the wrong bytes, by the very call that `test_after_a_peers_shrink_the_file_must_be_opened_again` makes with the guard. |
| `test_without_its_guard_an_append_to_an_export_would_leave_a_gap` | That rule refuses the misplaced append. The test requires that error and its reason, and the one with the guard is unchanged. |
| The mutation `refused_record_follows_its_undoing` | 10 of its 20 seeds go red, of the first three only one. `test_scenario` now runs all 20 with the guard, which is stricter. |
| `journeys.py` | It waits for a fenced host to rejoin before a guest boots there. The test was wrong. No fault or check has changed. |
| `tests/check/` with `--no-mending` | These test the offline repair, which needs its damage to stay. No assertion has changed. |
| `test_nobody_writes_beside_the_source_of_a_paused_target` | The write is refused in place of the target, and the target must read and write. |
| The guard `word_for_one_disk_is_no_arrival` | It left with its code. Its test is unchanged, and the rule that replaces it has a guard and a test. |
| `bare_qemu.py`, `machines.py` | Fewer migrations are slowed for the daemons, which is stricter. |
| Known issues that became plain tests | Each asserts at least what it expected. Three wait 60 s in place of 5 or 12 for a restart, which bounded only the time of an expected failure. |
| `a_full_volume_refuses_changes_over_a_snapshot_until_it_has_room`, and the histories' inspector | They fill the volume by zeroing, since a reservation no longer gets the last 2%. |
| `test_limit.py`, `test_restart.py` | A socket has moved, and a helper takes a list. By default it patches both versions, so the old tests still meet a program that cannot read their state. |
| `test_guide.py` | Two sections that need a guest agent are run by `test_nightly_backup.py`. |
| `planes.cc`, `name_left_locked`, `test_stale_guests.py`, `test_upgrade.py`, `snapshot_request.pml` | They follow the released features, reach their case by construction, or check more. |
| `test_benchmark.py` | `storm-busy` runs alone, with the same checks. It offers half of a rate that it has just measured, so the test was wrong beside others. |
| `test_disk_fuzzers.py` | At least as many runs, in place of exactly as many. |
| `test_layers.py` | It admits one more header, which is part of the device's interface. |
| `test_tickets.py` | Two pauses give a daemon time to make the mistake. Neither can hide one. |

### Do the new tests fail at random?

They were read for races, and run at a lower priority than a load of 50 to 160 on 32 cores. Those of files and commands ran up to
five times, and those with guests once or twice. None failed. Two older tests were wrong every time: an import, and a list of features.

| Suspicion | Finding |
|---|---|
| A status page is a claim, and a claim ends a write's use as a witness of a rollback. The first page falls just where `test_a_rollback_to_just_after_the_last_heartbeat_is_noticed` rolls back. | The rollback was noticed with the page written before the array's end, in flight at it, and sent during the outage. |
| A count of a quota misses a block that is lent for a whole MiB, and the tests want exact figures. | Six runs with aligned writes were exact. The tests' buffers are seldom aligned. |
| A stalled status page holds up a restart. | It does not. It does hold up an orderly stop, as any stalled command does. |

### Five later changes, up to 2bf37e2f

These verdicts are model-labelled too, by another reviewer who wrote none of the changes. They come from reading alone.

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| `test_seeds_with_bad_sectors` | Yes. It counts seeds, and asked for more than 200 of 200. | Every seed must still keep every promise. The floor of 50 is a new choice, and lower than the three quarters asked of snapshots. |
| Seed 3533728 without workers | No. It shows a real breach of P9, which is listed under D25 and not mended. | **Looser.** Any reset with no cause is expected there, and ends the run, so what follows is unchecked. Other failures still fail, and the run with workers is unchanged. |
| The mutation `queued_login_is_no_failure` | Its seeds no longer reached the case. | Stricter: all eight also run with the guard. |
| The mutation `region_has_one_owner` | Its seed no longer showed P2 first. | It still requires P2, but is **looser** in its control. `test_scenario` runs seeds 1 to 3 and heeds only `--count`, so nothing shows seed 5 green with the guard. It should run that seed too. |
| The histories' `EIO` on a full array | Yes. `docs/filesystem.md` allows it for a new size and for a refused unlock. | **Looser than the manual.** It holds only while that host's array is full. But it excuses writes that change no size, a guest's write through the mount, which must get `ENOSPC`, an append's `fdatasync`, and the overwrite before an unlock. No falsified story bounds it. |
| The guide's daily look | No test changed. | Slightly looser: `test_guide.py` no longer runs `atsfs du`. `test_fleet_view.py` still checks that command. |

**2bf37e2f had an import cycle, which 58d1edae broke.** `progress` imports from `space`, `space` from `contents`, and `contents` from `progress`.
Whichever comes first, the import fails, so no history can be checked at that commit. Moving `met_a_full_array` to
`history.py` would end it. No wrong name was found.

After these verdicts, the histories' excuse was narrowed to truncates and to writes past what their handle had written, and got a falsified story.
A mutation's chosen seed also runs with its guard. Nobody else has read those changes.
Nor this one: a failed `atsfs ticket` is now judged from its guest's open, like any call on that descriptor. A kill just before it had been overlooked.

## The tests that changed with clones, the vouched fsync and shared sessions

The verdicts are model-labelled, by a reviewer who wrote none of these changes. They cover 010419f0, d998f533,
3b9bbe59, and every change to an existing test from there to f460d53a. The reviewer wrote the remedies below.

**The simulated array is no kinder.** It gained one lock for COMPARE AND WRITE, which is off unless asked for.
A session may now have several workers, and still asserts that its caller is one of them and is running.

### Strictness that was lost, and is back

| Test | What was lost | Now |
|---|---|---|
| `SyncExcuses` | The vouched fsync is a change on purpose, but the excuse was wider than P3. A write that was stuck at the takeover, and then failed, excused up to 32 syncs. | Only a write that succeeds opens the 50 ms. A sync that leans on a write under way requires that one succeeds. |
| `a_workers_new_session_reads_nothing_that_was_lost`, `a_worker_reads_what_was_written_before_a_power_cut` | Their text did not change, but `can_use()` is now true with any session. The first one read at 34 ms, and the worker's session came back at 44 ms. | They wait for both sessions. |
| The histories with clones | The one certain rollback was followed at once by a clone, so nothing read its result. Cloning also emptied the list of snapshots, so a slow run deleted none from beside others. | The first clone comes a visit later. Disks and snapshots are read before each clone, and a clone is always written. |
| d998f533 | The test was wrong, as it says. But it guessed the guest from the latest `open` of the path, and a guest on a socket has none. An older guest's failure could excuse it, and its own might not. | The record names the handle. A new story fails with the old checker. |

### Weaker, because the behaviour changed

| Test | Verdict |
|---|---|
| The count in `SyncExcuses` | Accepted. It is an upper bound: syncs before the takeover do not use it up. `a_write_vouches_for_one_sync_and_that_is_true` checks the exact count. |
| `a_worker_of_an_evicted_host_whose_clock_stands_still_answers_nothing_from_memory` | Accepted. It waits 100 ms, so that no write vouches. Its mutation is still caught. |
| `garbage.cc` | Accepted. Each new excuse needs a cloned or closing snapshot, or a flattening. It now also judges deleted templates. Nothing judges the spare blocks of a flattening that waits for its own clones. |
| `crash_points.cc` | Accepted. The thirteen old operations and `early_answer` are tried in full. Four new ones are sampled, which the manual did not say, and now does. The journal records no thorough run of them. |
| `test_a_paths_own_session_carries_a_worker` | Accepted. Its count no longer shows that every path carries a worker. `path_choice_test` does, now by real writes. |
| `TheOneWorkerThatThereAreCoresForFollowsTheSessions` | It went with `use_at_most()`. A new test moves a ring off a worker that has no session. |
| `test_a_read_into_a_locked_page_holds_up_no_other_user` | Accepted. The worker may now be the thread that waits. The neighbour must still be served. |

### As strict, or stricter

| Test | Why |
|---|---|
| `fence_watcher` | Damage no longer excuses every takeover, but only one after the recoverer's roll call. A suspension counts as no heartbeat, and may change no other field of the slot. This checker asks no cause for a suspension. |
| `calm_phase.cc` | It also requires that flattenings end, except in the last 2% of the volume, as documented. |
| The deaths of 32 hosts, and new initiator names | 8 resets became 2. The scenario with nine waves is gone, and the one with a minute runs on three sites. |
| Four known issues: names, two storms of resets, and `RWF_APPEND` | They are plain tests again, with their seeds and limits. |
| `hosts_at_rest_change_no_key_and_seldom_read_them` | Both old cases stay, and the new default is a third. |
| `a_restart_replaces_its_workers_keys_without_a_reset` | It waits 3 s before its fault, so that each worker has its own session as before. |
| `test_an_older_hosts_sessions_are_found_after_its_slot_was_reused` | It removes a new, second guard, so that it still tests the first. A new test runs with both. |
| The mutation `region_has_one_owner` | Another seed, which must still break P2. |
| Budgets, and the first write over a snapshot | Only lowered. |
| The workload, the content history, `full_volume.cc`, `replay_fuzz.cc` | Additions. Clones and scattered pages come only in three millions of each hundred million seeds. |
| 010419f0 | It narrows an excuse, and has a falsified story. |
| 3b9bbe59 | The guide runs alone, with the same limit and checks. |

### The new tests of real processes

- `test_flattened_guests.py` sought a line in the last 40 of a log, where a slow test could miss it. It reads the whole log.
- `test_upgrade.py` lacked `clones` in its list of features, and so could not pass.
- `test_a_write_vouches_for_its_fsync` needs 3 of its 24 fsyncs to come within 50 ms. It is left so.
- The tests of TPMs and Proxmox open an image on one host straight after its close on another, as Proxmox does.
  They rest on the 2 s that a host waits for a lease, and are left so.

### The reviewer's own changes

These verdicts are model-labelled, by another reader, who ran nothing. All three tests had been wrong.

| Change | Verdict |
|---|---|
| A failed ticket is judged from its own guest's open | Sound. |
| A rolled-back disk is read before it is cloned | Stricter, but no history now clones such a disk unopened. |
| No failed write excuses a sync | Stricter, but incomplete. A failed write is still counted, so with a good one it excuses two syncs within 50 ms. |

## The tests that changed with unrecorded hosts, convoys and the races of tests

These verdicts are model-labelled, by a reader who wrote none of the changes. No limit or seed of a fault test was changed.

| Change | Verdict |
|---|---|
| `copy_beside` lets writes through by hand | Stricter. The source now always changes between the reads of its first block and its last. |
| `test_an_answered_write_does_not_undo_a_later_one` | Stricter. With the guard it also forbids any inherited request. Only the form without the guard waits. |
| `test_a_lookup_sees_what_a_peer_did_after_a_stat_of_its_directory` | Stricter. It keeps its eight tries, and adds eight. |
| `test_hostile_neighbour_harms_neither_the_daemon_nor_another_guest` | As strict. The same 200 attacks come first. The 500 answers show that it has tested something, and were no promise of speed. |
| `answers_when_killed_at_each_step` | Stricter. It no longer ends at a stall that caught other work. |
| `SyncExcuses` | Stricter. A failed write is no longer counted, which closes the gap of the last review. |
| `Guest::is_last_ending_overwritten` | Stricter. The event must really be gone, by a life that had ended before the mount. |
| `LeaseHistory::note_adopted` | Right. It ends a dead life's hold sooner, but only for an adopted file, and it requires that the array has shut that life out. |
| `a_lease_that_was_released_while_damaged_is_mended_as_free` | Stricter. The second release would have hidden its fault, so it now looks at the mending itself. |
| `Initiator.AReplyMayComeBeforeTheSenderIsBack` | Stricter. It has both directions and a guard, and no sleep. |
| Three tests of shared names use `mounts_once_vouched_for` | Stricter. Each requires the refusal, and then as before that no late write lands. |
| The budgets count no round trip for a command that outlasts its request | Looser in one way, and right. Such a command delays nobody, and it still counts as a command. |

Each new test of real processes was read for what rests on timing. `late_writes_land` waits a fixed 4 s, but in the new tests load could only hide a fault there, and not fail them.
The budget of libvirt's first read needs 3 good tries of 24.

### The tests that changed with a machine's notes (3bf3b404)

These verdicts are model-labelled, by a reader who wrote none of it and ran none of them.

| Test | Verdict |
|---|---|
| `test_a_machine_that_takes_its_name_back_from_a_fenced_spare_is_a_spare_too` | Stricter: the same refusal, with the clock a day ahead. But it now waits for the notes, so this test no longer shows the refusal of a machine that has none. Unit tests do. |
| `UnmountsRestartsAndCommandsStopNobody` | Its volume is easier, rightly: seven of the old one's lives had left no event, and that now stops a newcomer. It asserts only mounts. `ALifeThatLeftNoSlotMayHaveBeenFenced` and the next case require that refusal. |
| `AHostNameThatCameBackStillStopsANewcomer` | Stricter: a mount became a refusal, and there is a second one. |
| `ALifeThatLeftNoSlotMayHaveBeenFenced` | As strict for safety. After an upgrade the newcomer is still refused, but is no longer told a name. |
