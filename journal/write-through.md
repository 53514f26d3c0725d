# Writing through the array's cache

**Result.** Every change is durable before the device layer answers it. The log of unflushed writes, and all that hung on it, is gone. This holds today.

## The problem

Answered writes stayed in a volatile cache, and the host kept a copy to send again whenever it suspected a loss. So it had to hear of every loss, which it could not
([1](bugs/cache-changes-in-silence.md)). Each false suspicion stopped all I/O ([2](bugs/busy-array-starves-a-kernel-host.md), [3](bugs/workers-failed-command-is-repeated.md),
[4](bugs/flapping-path-stops-all-io.md)). The copy had to outlive the daemon, and never be an old one ([5](bugs/start-needs-system-v-memory.md)). And `syncfs` never reached us ([6](bugs/sync-saves-nothing.md)).

## The rule

A write or a claim carries FUA if the LUN has that. Any other change is followed by a flush. Both are done whatever the LUN says of its cache. `src/device/scsi_device_cache.cc` has it all.

A flush proves nothing if the cache was lost just before it. So if anything disturbed the array between the change and the flush's answer, the sectors are read: what is there after a flush is durable.
If it is not there, or if a flush has failed or a deferred error has come, the change is sent again. Always to send it again would be simpler, but never ends beside a path that flaps.

## What stays, and why

- **The flushes of an fsync, a checkpoint and a replay.** They cover what a failed command, a dead host or an older version has left in the cache. Most find nothing to do, and could go in a round for speed. A failed one still fences.
- **The look at `ioerr_cnt`,** only around a change without FUA. WRITE SAME has no such bit, and on a kernel device nothing else shows a login between it and its flush. False news costs a read.
- **The witnesses.** An old run directory still has records of guests that have moved on. It can no longer undo a write, but it can [hide a rollback](bugs/old-directory-hides-a-rollback.md), so with no witness it is still not believed.
- **The name `unflushed`,** for the file with the restart record. The saved state has a new version, so an older daemon's file is dropped with its exports, and none of its guests goes on.
- **The order in which a joiner tries slots,** which no longer protects anything. Tests rest on it.
- **The Spin models,** which allow more than the code now does.

## Cost

Medians of 200 overwrites of 4 KiB on the mount, one at a time, in ms. The array was simulated, with 1 ms of latency and a real disk behind it, on a busy machine. So they are rough.

| Array | A write, before | Now | With an fsync, before | Now |
|---|---|---|---|---|
| A protected cache | 1.2 | 1.3 | 1.3 | 1.3 |
| A volatile cache | 1.3 | 3.9 | 4.3 | 6.7 |
| The same, with no FUA | 1.3 | 4.1 | 5.9 | 7.6 |

On any array each zeroing and unmapping takes a flush more. One with no FUA pays that for every write and claim even if it has no cache, as Linux LIO with its cache off, and its writes all pass through the core.

## The tests that changed

The simulation's referee is stricter. An answered write is owed whatever became of the cache (`saw_power_cut` is gone), and neither a power cut nor a crash excuses a refused resume.
The simulated array has two new faults: `drop_cache()`, which tells nobody, and a command that lacks its FUA. The checker of `tests/history/` is unchanged, and still excuses a lost write that was not synced.

**Removed, as their subject is gone.**

| Test | Its subject |
|---|---|
| `saved_writes_test.cc`, `Cache.TheCopyIsBounded`, `MappedMemory.KeepsAllThatAVersionWithALargerOneLeft`, `a_write_that_cannot_be_saved_is_flushed` | the copy |
| `Losses.ErrOnlyTowardsALoss`, `Token.OnlyFlushedAnswersExcuseALossAndOnlyOneOfSavedWrites` | the comparison at a resume |
| `KernelDiskTest.AWorkerSeesNewsUntilItsRoundIsRenewed`, `OurOwnLateFailureDoesNotHideAnother`, a third of `OnlyAFailureThatWeDidNotSeeIsNews`, `WorkerChannel.AReadDoesNotCountIfAnotherProgramMayHaveHeardOfALostCache` | explaining `ioerr_cnt` |

**The same faults, and now the write must be there,** where a refusal or an error was expected. Most are renamed.

- `scenarios/resumes.cc`: the seven that expected "lost writes". Where one zeroed an answered sector to play a dropped cache, it calls `drop_cache()`. So do two in `scenarios/workers.cc`. The one with a new cache now has to ask for its failed flush.
- `test_resume.py`: four tests. `test_export_restart.py`: the one whose array refuses writes. `test_older_clones.py`: the clone that is made after the write now has it.
- `Cache.WritesThatCannotBeResentFence` and `AResendWaitsUntilAThinArrayHasRoom` are `AnArrayThatRefusesWritesAfterALossHasLostNone`. `AFailedFlushOfANewCacheIsFinalAfterAGuestsCompareAndWrite` and `APowerCutExcusesOnlyWhatWasNotSynced` are turned round likewise.

**The fault had to be aimed anew,** since there is no resend, and no answered write in the cache.

- At a change that awaits its flush, on an array with no FUA: `NoFlushSlipsInBeforeTheReplyToOurOwnReset`, `ADeferredErrorGetsUnflushedWritesSentAgain`, `WritesAreResentAfterAClaimsFlushFails`.
- At a record that lacks FUA, of a write that is not answered: `every_recoverer_sees_the_same_journal`, `a_block_that_only_a_lost_record_mapped_is_not_read`.
- At a guest's new write: the two `test_a_kill_while_resending_*`.
- At the restart record: `a_damaged_copy_is_not_sent`, `nothing_is_adopted_once_a_write_may_be_lost`, `test_no_flush_vouches_for_a_write_whose_copy_is_lost`, and the nemesis's damage. Seeds make the same draws.
- `a_recoverer_that_cannot_flush_yields_only_after_its_resend` counts two writes and not three, and `..._although_its_log_is_full` has no log to fill.
- `test_old_run_directory.py` waits for two heartbeats, since writes no longer date the directory. Without a guard it now misses the warning, where it read old bytes.
- `test_a_lost_cache_is_noticed_without_its_notice` goes red without `changes_carry_fua`. A unit test has `kernel_logins_are_noticed`.
- `RemovedPath.TheSameNexusInheritsItsKey` also checks which key is left, and `ACacheThatIsSwitchedOnAsAPathComesUpIsFlushed` that the cache is known. Neither went red without its guard any more.

**Guards that are gone, with their mutations.**

| With | |
|---|---|
| the log and the resend | `lost_writes_are_resent`, `reads_wait_for_resent_writes`, `claim_flushes_plain_write`, `resend_waits_for_room`, `resend_looks_for_a_rollback`, `supposed_cache_is_kept`, `patch_counts_as_unlogged`, `failed_flush_of_unlogged_writes_is_final`, `replay_waits_for_no_room`, `yield_is_flushed`, `yield_outwaits_a_resend`, `unflushed_replay_is_forgotten` |
| the copy | `inherited_writes_are_sent`, `inherited_writes_are_flushed`, `recovery_writes_are_not_inherited`, `flushed_writes_are_not_inherited`, `saved_writes_are_checked`, `unsaved_write_is_flushed` |
| the comparison | `unflushed_data_is_compared`, `unflushed_journal_is_compared`, `flush_before_comparing`, `only_a_replayed_map_excuses`, `failed_flush_is_not_compared_away`, `successor_notes_failed_flushes`, `unanswered_change_is_made_again`, `unsynced_answer_is_recorded` |
| workers' care for a cache | `workers_record_is_in_no_cache`, `rewrite_is_flushed`, `logged_write_ends_workers_writes`, `no_loan_during_a_resend`, `notice_ends_the_loan`, `worker_looks_for_a_missed_notice` |
| the flush after a zeroing, which the device now sends | `zeroing_is_flushed` |
| nothing: the code stays, but no run breaks a promise without it | `flush_between_page_copies`, `flush_after_page_copies`, `failed_zeroing_is_flushed`, `reply_needs_the_same_loan`, `joiner_spares_a_peers_journal` |

`heartbeat_waits_for_no_flush`, `release_flushes_every_write` and `resume_checks_losses` went too, and came back after [the review](reviews/changed-tests.md#the-tests-that-changed-with-writing-through), each with a new scenario.
Three have new names: `change_without_fua_is_flushed`, `worker_writes_need_fua` and `takeover_breaks_the_lineage`. Several others needed a new run, and their old scenarios stay.
The rare paths `inherited_writes_sent`, `no_room_to_save_a_write`, `unflushed_log_full` and `unflushed_writes_resent` are gone, and `command_straddled_disturbance` is `flush_straddled_disturbance`.
