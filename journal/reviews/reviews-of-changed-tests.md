# The fault tests that changed with the two deadlines, the keeper and resuming

Some of what is called looser here has since been restored: see [eroded-checks.md](eroded-checks.md).

Someone who wrote none of it asked of each changed test: is it as strict as before, in limits, timing, workload and
seeds? The history checker has a review of its own.

**The tests that lost most were not changed at all.** A lab with no options used to take a silent host over after 15 s.
Now it waits 120 s unless somebody needs that host. So a test that only asserts "nobody was fenced" grew looser, and
no diff showed it. When a default changes, read the tests that rely on it.

## Looser, and tightened again

| Test | What it had lost |
|---|---|
| `test_every_path_down_for_90_seconds_costs_only_time`, and the rest of its file | 90 s had become shorter than the window, so it could not have seen an eviction (P8). It has its 15 s again. |
| The 48 hosts of `test_full_size.py`, the migration campaign | A heartbeat starved for up to 120 s would have passed. They have 15 s again. |
| The simulation's last wait for frees | It grew with the window, by up to 105 s, though no host is silent by then. It is timed from the grace. |
| Two mutations that got 16 seeds | Their scenarios ran only 3 seeds with the guard in place, so a red in the others would have shown nothing. They now run all 16. Both mutations are red in the first seed today. |
| The search for the CHAP secret in the log | It read the file while the log's thread could still be writing. It uses `log_text()`. |

## Looser, for a reason

| Test | Verdict |
|---|---|
| A private `mmap` reads the file | Dropped with the feature, and so a loss for users, which the table in docs/filesystem.md shows. The tests now require `SIGBUS`, and never old bytes. |
| `test_a_large_append_keeps_its_order` | With io_uring after a peer's write it accepts one `EBUSY`. The file must then be untouched, and the retry must succeed in order. |
| The checker of leases and heirs | A drained life's leases are excused once its heir has been recovered. That is right for those that were adopted, and a little wide for the others, which `claims_wait_for_replay` still covers. |
| The simulation's first deadline after the faults | It is P5's, so it follows the window, also in a run where no host is left dead. A new check holds refusals to the grace. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| Labs and scenarios that gained `grace=` or `stale_window = 15s` | Both deadlines are the old window. P8, P9 and the fencing times in the referee follow the grace. |
| The random seeds | Two in five have one deadline and the old lengths of faults. All have a larger workload, so no seed is the run that it was. The floor of 500 takeovers in 1,000 seeds stands. |
| The 90 s stalls, simulated and on real processes | The same faults and assertions, with both deadlines at 15 s, so they still see a takeover and its refused writes. New tests have the defaults. |
| `Cache.WritesThatCannotBeResentFence`, `test_no_flush_vouches_for_a_write_that_the_array_would_not_take_again` | As strict. A full array no longer fences, so they use a medium error. The full array has a new test, in which no flush may succeed for ten minutes. Nothing tests that wait on real processes. |
| `OldJoiner`, `OldScene` | They use format 1's magic, and the joiner passes over a slot that it cannot decode, as the old daemon does. The race now runs with both kinds of fencing. |
| `conversion_fences_hosts` | Closed slots now stop a joiner without it. Its mutation rightly moved to what it alone prevents: a stalled conversion that writes again. |
| `--new-lun` | It skips a wait that is new, on LUNs that are new. `Reformat` tests the wait. |
| `Host.kill()`, and the kills in the kernel's tests | They kill the keeper too, which is what a kill used to mean. `SIGUSR2` is excused as a cause of death, and only tests send it. |
| `log_text()` | As strict: it waits until the log's thread sleeps. |
| Exports and late targets after the single verdict | No test with guests lost an assertion. Three guards were renamed or merged. The late target's mutation now runs on the mount only, and `restart_checks_writes` in a scenario with a reader, since a second rule stops a writer. |
| Asynchronous appends by AIO | Stricter: they must succeed in the right place, where they used to be refused. |
| The watcher of names, the trap of a reused map block, `test_draining.py`, `qualify`'s lying array, the conversion's cuts under sanitizers | Stricter. |

## The edits of 2d8ad82 and 116cae8

These were a reviewer's own, so a third person read them.

| Edit | Verdict |
|---|---|
| `closed_at`: only a `close` that fails with `ENOSPC` publishes nothing | Stricter than its parent, but only for `EBUSY` and `EAGAIN`: any other error had already ended the promise a line above. `ENOSPC` needs a full array during that very call. No story told the two versions apart, and now one does. |
| No excuse for an extended attribute that a restart left in doubt | Stricter. |
| Its story | Weaker. It replaced the story in which a change of *owner* fails, so an excuse for owners could have come back unseen. Both are there now. |
| `test_a_write_by_io_uring_that_may_be_an_append_is_refused` | Stricter than its parent, and weaker than the test that it meant to restore. That one refused a small write after a peer had *grown* the file, and this one after a shrink. Nor did it look at the file afterwards. It now does both, and passed 40 times in a row on each kernel. |
| `test_local_trouble.py`, the freeing of a guest's memory | As strict. It passes over only a thread that ends while it is read. |
| `test_local_trouble.py`, the full pipe | Stricter with the guard: exactly one thread waits, and it is the log's. Weaker without it: any thread that has no name of its own is called `atsfs`, so it no longer showed that the *main* thread waits. It asks by the thread's id again. |

## Found beside them

1. **A guest and a lock of its whole image were no need for each other.** With a grace of 3 s and a window of 20 s,
   each was refused for 20 s after the other's host had died. The two rules were written at the same time. Mended: 2.9 s.
2. **A dead host's deleted but open file gives `ENOSPC` until the window** (20.4 s in that lab). Nothing on the disk says
   that the host has space to give back, so the volume counts as full, and no need is stated. The cure is to let
   `may_space_return()` count every host that is past its grace. Its price is that a volume which really is full ends the guests of
   every stalled host. Mended since, at that price ([two-deadlines.md](../two-deadlines.md)).
3. **An export's owner can keep a killed daemon from ending.** It passes a descriptor of a FUSE file whose server does
   not answer. Closing that waits beyond the reach of `SIGKILL`. The daemon serves on, but at its next restart that thread
   keeps the host's lock, so no successor can start. Shown with a paused mount as the server. Mended since, by
   [the fd proxy](../local-trouble.md).

## With the fd proxy, kept exports and receipts

A fresh reader again, for the changes from 6fe1109 to a18d652.

| Test | Verdict |
|---|---|
| `test_what_waits_to_be_closed_is_bounded` | **Weaker.** Its limits are the same, but a close that blocks now piles up in the fd proxy, where it did not look. `test_so_are_the_closes_that_block_in_the_fd_proxy` does. |
| The rest of `test_local_trouble.py` | As strict: exactly one thread may block, of the daemon and its fd proxy together. The full pipe is stricter. |
| `restart_campaign.py` and its short form | Stricter. Exports get 20 kills for 4, of either daemon and at any moment. QEMU no longer reconnects in it, which `test_export_restart.py` still covers. |
| The switchover during a planned restart | Replaced, and as strict. It had finished with no daemon, and now waits for the next, after either signal and with a request held. The old demand stands for an orderly stop, in `test_late_targets.py`. Only a sleep lets the new test reach the switchover, but `test_daemons_die_at_every_message_of_a_migration` cannot miss it. |
| The guest that is resumed while it reconnects | As strict. Its keeper is killed too, or there would be no reconnection to race with. |
| `test_systemd.py`, `test_package.py` | Stricter: each has one more restart under an open file. Systemd has only lost its console. |
| `errands/exports.py` | Stricter: a kill that spares the keeper no longer excuses a failed switchover. |
| The history's deadline rules | Stricter. Runs with errands were not judged at all, and no need excuses a takeover before the grace. The new needs are those of requests that the rule never saw. |
| `contents.py`, `progress.py`, `errands/checks.py` | Stricter, or the same verdicts in another order. The one new excuse, in the roll of leases, is for guests that wait for a resume, and no run had any before. |
| `test_history_runs.py` | The same seeds and limits, with resumes and kills added. |
| `referee.cc` | The same: `recalled` used to be a `not_ready`, and has its rule. |
| `fence_watcher.cc` | Looser for a reason: a life that holds two slots may keep one alive after it was deposed from the other. A slot's new life must now have recovered the old, which is new. |
| Inherited requests (`test_restart.py`), the scenarios of adoption, deadlines and resumes | No line of `test_restart.py` was removed. The scenarios keep their steps and bounds, and adoption is also killed at every step with no slot free. |

That reader changed one test. The freeing of a dead guest's memory failed under load, with 0.8 ms of CPU in all: it had measured before
the keeper confirmed its close, and so before any freeing. With the keeper stopped for a second it failed in the same way. It now also waits for the daemon's last close, and asserts what it did.

## With workers and caps

Another fresh reader, up to 3f440fb, for all but the histories and the tests of exports.

| Test | Verdict |
|---|---|
| The seeds that have workers | **Weaker, and tightened.** A third of their faults were aimed at a worker *in place of* the usual one, even with timed fencing, where no worker sends anything. 495 such seeds had 870 takeovers, against 1,175 without workers. Those faults now come beside the others, with a tripwire of their own: 1,143. |
| The excuses for a fence (P8) | **Weaker, and tightened.** A paused worker, or a long fault on its session alone, excused the fencing of its host. Now it excuses only delays. |
| `fence_watcher.cc` | Looser for a reason, and narrowed. A life that is shut out of either slot may still write nothing at all. It may beat on only if one slot is a rescue slot and the other a host's, and the early takeover of each must have a need. |
| The regression seeds | As strict, since each also runs `--without-workers`. That matters: with their fixes undone, 1008002123 and 1000000484 are red only so. 20 of the 37 older ones are, command for command, the runs that they were at 6fe1109; the rest have drifted, as seeds do when the system changes. |
| Seeds 2015 and 102822 | **They no longer meet their bugs.** The second has a scenario and a mutation. The first had nothing, and now has `a_file_is_read_while_its_lease_is_in_a_rescue_slot`, which is red with the fix undone. |
| `life.cc`, `checked_file.cc`, `workload.cc` | Stricter: the same checks on any thread, and more requests side by side. |
| Mutations | No older one changed. Two new ones expect a broken lock where they first expected P4, because the peer gets the lock first. They must still go red, and for a named reason. |
| `test_a_daemon_that_may_not_see_its_caller_refuses_what_is_in_doubt` | Looser for a reason, and a loss for users. After a shrink, `fstat` no longer lets a plain write at the old size through: that takes an `ftruncate`. Believing `fstat` let an append overwrite a peer's data ([appends.md](../appends.md)). The test now also shows that growth costs one refusal and no more. |
| The dead guest's memory (6608612) | As strict. The bound is the same, the wait can only add to the main thread's time, and if nothing is freed the test fails. |
| The unmount under a cap (12d8d3f) | As strict. The read is half as long, so that it is one request. It is still shown to be waiting when the unmount begins, and must return in full. |
| `test_floods.py`, the guests that wait for space | Stricter about a neighbour, who must now be served, and **weaker about memory**: 222 MiB for 186. The daemon takes 218 to 220, so the old bound cannot come back. With full caches that is 290 MiB, which P12's text allows only by its further GiB. The bound of the test of a stall is unchanged. |
| The same file at d17c7dc | **Weaker.** Three bounds on memory were raised after they had failed with eager workers, by up to 48 MiB for eight. The host's target gives each worker 32 MiB, so the old bounds did ask too much of that mode. But P12's text said 256 MiB flat, and now names the workers' share. |
| `backlog_test.cc` | Replaced with the mechanism, and as strict. No timer is left for a stall of 90 s to trip, and what waits for the array is still never refused. It now also holds the totals to their bounds. |
| `pace_test.cc` | As strict, and no fault test. The sizes are the new ones; the bound of 8 and the new start at an empty ring remain. |
| `test_benchmark.py` | The number's target is stricter, 1.05 for 1.25. The quick run of `neighbours` no longer starts thick and the bare LUN, so a fault in their part of it shows only in a real run. |
| `test_upgrade.py`, `file_store_test.cc`, and the unit tests of devices, tokens and activity | The same, or only added to. |

With all three tightenings, the 8,000 seeds of CI, the scenarios and the mutations pass.

## The history checker's edits for resumes

A tester who wrote none of them read 7378a71, e38df0d, 107113d, a89ed51 and a18d652. **They are sound: no record that was red before them passes now.**

| Edit | Verdict |
|---|---|
| `held_throughout` passes over a listing if the guest was resumed before its next write | Sound. It touches only residents, which are new, and a host that was taken over does hold nothing. It is a little wider than its reason, since the takeover may have come after the listing. On seed 71311 it passed over 28 of 387 listings. In 23 the holder was rightly given as none, after a fence. The other 5 were right, and went unchecked. |
| `check_errors` asks first whether an error is expected | The same violations for every record: an error is one only if all three excuses fail, in any order. Only the counts moved. `test_all_hosts_stall_for_90_seconds` asserts that one of them is zero, and without the change its new kills would have counted errors that it always allowed, such as a write after a handoff. Any other error is still counted or reported. |
| That test's kills and keepers | They come after the stall, whose faults and assertions are the same. A kill would excuse a fence, but the test allows none. |
| `NAMED_HOST` wants a colon before the name | Slightly looser than the same morning's version. A refusal that names nobody now passes if a lock or a lost write would justify it too. Without those it is still red. |
| A resume vouches for earlier writes; no failed write arrives after it | Stricter. |
| Early takeovers are judged in runs with errands, and never pass before the grace | Stricter. `clear` may fail with `ENOENT`, which the errand had always ignored. |
| A resident's operator attends its first write and its last fsync | The test was wrong: a held request has no time limit, as documented. The resume of a first write is not recorded, so nothing judges its answer. |
| The client does not wait on a closed socket; `residents=3` in the random run | No limit or fault changed. |

One excuse is wider than the documents: a refusal for an unflushed write is accepted after any power cut, even of a protected cache.

## The last edits with workers

A reader who wrote none of them judged these from the diffs and the runs' fault schedules, and ran no test. **Three are weaker, and were not restored in this review.**

| Edit | Verdict |
|---|---|
| The long-window history (2a40c15) | **Weaker.** Its cache is now protected, so its power cut at 2 s and its kill of the array at 29 s lose nothing. No other history in CI kills the array or has a long window. Two still lose a volatile cache to a power cut: the tours, and the restarts under a silent array. The random run does not, since its cache turns protected at 11 s. The seeds do combine a long window with a lost cache. To restore it, run it with and without `NO_CACHE`, for 45 s more. |
| The replay history (2a40c15) | **Slightly weaker.** It never cut the power, so no loss of a cache is gone. But real recoverers are no longer ambushed while they have a cache to flush; only the scenario `replay_leaves_what_survivors_rewrote` does that. To restore it, give it `exports=1, **eager(3)` for `NO_CACHE`, and drop the assertion on writes without a flush. |
| `test_kernel_memory.py` (3f440fb, 1b81ae9 and 50f8468 together) | **Weaker in one case, and a loss for users.** A short plain AIO write at the old size, just after a peer's growth, had to succeed on both kernels. Now it must succeed only on this machine's kernel with a guard removed, and must get one `EBUSY` once the kernel has heard. That is documented ([appends.md](../appends.md)), and only a change to the system could bring the old assertion back. Nothing races that write with the notice any more: it should, on both kernels, and accept only success, or `EBUSY` with the file unchanged and then success. The rest is stricter. |
| `guest.cc` (e2c3a74) | The checker was wrong, and is as strict. No lease outlives its host's recovery, so a rival after that is a true cause for a refusal. The earlier date makes both checks of a resume stricter, and a scenario demands the refusal. |
| `test_worker_sessions.py` (8fe72a8) | As strict. Both assertions moved unchanged to the default mode, where they are promised. |
| The simulation in 58090ff | Only added to. A worker's failed write now reaches the checkers as an error, as it reaches a guest. |
| Nemesis, referee and `fence_watcher.cc` (c2e02ea, 68a91b9) | Stricter: more faults, fewer excuses for a fence, and a need for the takeover of each slot. |
| The histories in 3ed741d and 0260f49, and the rest of 2a40c15 | Stricter: a write without a cache counts as durable when answered, and there are new checks. Each run that gained eager hosts keeps plain ones. No run in CI uses `battery_fails`, `--busy-hosts`, `--cap` or `--keys`. |
| The array's wait (39cf7e9) | As strict: the faults keep their times. One that falls due while the layout is being read would be skipped, but none is drawn in the first second. |
| Few registrations (ddb5248) | As strict for every older run. Only with the new `--keys` is one host with workers enough, and none is still red. |

The long-window and replay histories now run both ways, with their old settings and with a protected cache.
The restart test on the oldest kernel picks the daemon by its threads as well as its name, since a passing process of that name once ended before the kill. A reader who did not write that found it as strict.

## A reader as a rival

| Edit | Verdict |
|---|---|
| `checks/resumes.py` and `test_resume_checks.py` (8b74ee6) | As strict, for a changed rule. Another host's reader of a disk that the guest wrote now excuses a refusal, and makes a resume a violation. A refusal for the reader of a backing image is still one. Each has a doctored story. |
| `users/guest.*` (8b74ee6) | Likewise. A mere request for a reader lease excuses a refusal, since it may have won unseen. For a guest without locks, "it writes the disk" is read from the product's own token, so there the checker is not independent. |

## Saved state, and the checks that were restored

| Edit | Verdict |
|---|---|
| `token_test.cc` (da56f18) | It went with its mechanism: a token has no version of its own, so one of all zeros is no longer refused. Of eight trial changes to saved state, `test_saved_layouts.py` caught seven. It missed two values that changed places under one key of an export's record. |
| `test_systemd.py` (da56f18) | Stricter: a reload as well. No test has systemd meet another version. |
| 2f4e86c, c2a6d27, f22d09a, 946505f | Stricter. |
| The runs, `is_in_doubt` and power cuts (0071eda) | Stricter. The named kinds imply the ten that were demanded. |
| A resume refused for an unanswered write (0071eda) | Looser, rightly: the guide already said so, and it needs a cache that was lost while that write waited. |
| A resume refused for lack of proof (a0706e5) | **Looser**, and the guide was widened to match. It excuses only a refusal, never a resume, and we accept refusing what cannot be proved. But the record does not show slots, so any failed peer's return counts, and not only one into this host's slot. (Since taken back.) |
| The errands' kills (5d3afb3) | As strict. Only commits are held now, which is what the test is about. |
| `EBUSY` after a shrink (dac2c99) | **It was too loose, and is tightened.** It excused a shrink up to 2 s before the open, which was a defect (abdedd0); that now needs a fault. And a write under QEMU's lock could always be refused, since its own lease explained that. Now that needs a handoff or a fault. |
Migration without locks, read by somebody who did not write it:

| Change | Verdict |
|---|---|
| `a_reader_that_waits_for_a_silent_writer_holds_up_no_guest` and four mutations, deleted (2bceed6) | Gone with the wait. `a_silent_writer_holds_up_no_read` is stricter: no read or seek may wait at all. |
| Reader leases leave `whoever_needs_an_image...` and the referee's check of needs (2bceed6) | Gone with the need, and its absence is now checked. Nothing showed that such a lease is granted after the takeover; that is restored. |
| The handoff checker admits a descriptor that was writable before the name (2bceed6) | As strict as the new rule: only if the handoff released nothing and no host was writing. |
| The histories' check of handoffs ends at a cancellation (ac04552) | As strict: no history cancelled before, and the name binds until the cancellation begins. |
| `discard_is_published_before_free` has another scenario | As strict: it still breaks P6. The old scenario still runs. |
## A fixed number of sessions, and the window

| Edit | Verdict |
|---|---|
| `worker_sessions_test.cc`, `test_worker_sessions.py` (af06aca) | Most went with the spare, the giving back, and the promise that every host mounts. The dead portal that costs no reset had gone without need, and is **restored**. |
| Two scenarios of a worker's login and logout, and three mutations (af06aca) | They went with their mechanism. Any login now has unflushed writes sent again. The third guard's scenario stays. |
| `a_worker_changes_nothing_until...`, `die_while_burying_a_write` (bb784af) | As strict: each reaches the same state by another way, and its mutation is still red. |
| `TheLastKeyStaysBehind` (af06aca) | As strict, for a changed rule: a leaver keeps one key until the next leaves. |
| Seeds and histories ask only for sessions that fit (af06aca) | **Looser**, as the promise is. No seed now meets a refused session; only directed tests do. `check_workers` is stricter. |
| The assertion that only a worker touches its path (af06aca) | It went, since both now do. Nothing in the simulation replaces it. ThreadSanitizer is silent on the real connection, also with one session and with swap. (Since restored, for shared sessions: `InProcessPath::check_threads`.) |
| Logins that are counted (457d621, bf1d929) | As strict, for four sessions. |
| The audit and a leaver's key (f69a1ba) | As strict: its removal excuses nothing now, and a write under it is still late. |
| The fixture's service delay (5dc9235) | Unchanged for every older test. |
## Old inodes, cached pages and the backlog's bound

| Edit | Verdict |
|---|---|
| `test_kernel_memory.py`, appends (efd7674) | As strict about bytes: every case still names the file's exact content, and each refusal one error. It now expects `EINTR` or `EBUSY` where some calls succeeded, which is the [new rule's price](../appends.md). `file-call` repeats a call once at most. The tests of 32-bit callers, PID namespaces and a blind daemon went with their mechanism. It lacked vectors, and a seek behind a write; both failed, and are added. |
| The same, reads after a delete or a fence (eb528eb) | Stricter before the fault, where every route must now succeed. The wait of 1 s is the documented life of a page. `EIO` takes the place of `EINVAL`, since the kernel reports any failed read of a page so, and no success is allowed. |
| `test_restart.py`, `test_workers.py` (efd7674) | As strict. An append after a shrink is now refused, so the first uses growth; each still fails without its guard. The second only gained rounds. |
| `test_floods.py`, `backlog_test.cc` (0bc19b8, 5393c61) | As strict. The loads and the verdicts are unchanged, and `--waiting-memory` only makes them independent of the machine. The guests' case keeps its GiB. The cases that are refused may take 152 MiB more, which is the least bound that can be set; the others keep their limit. |

## Resets, stuck recoverers and needs

Judged by a reader who wrote none of them.

| Edit | Verdict |
|---|---|
| `check_carried` (816190b) | The checker was wrong, since an heir may hand off what it adopted. Only holders after that request are excused, and only for a writer's lease. `check_granted` still judges them. |
| `require_a_need` (c23f9a8) | Stricter: an overdue recoverer's job no longer excuses its early takeover. |
| `a_recoverer_that_cannot_yield_is_fenced`, and the guard `stuck_recoverer_is_fenced` | Went with the mechanism. The replacement is stricter for P8, and **weaker for P5**: it wants the takeover within a second of the flush, and no longer within P5's deadline. P5's conditions say so. One lost flush still has the deadline. (Since restored, as `a_recoverer_that_cannot_flush_yields_and_lives`.) |
| The guard `half_an_inheritance_is_flushed` | The flush is still sent, under `inherited_writes_are_flushed`. The scenario no longer tells whether it is, since the replay's first flush follows and can no longer be recalled. Nothing can yield in between. |
| `KeyList.AStaleOneFencesNobody` (492ace1) | As strict. With sessions compared again instead of registrations, it is red. |
| `Referee::check_reset` (7dd1566, 20ea4f9, e48c31a) | New, and loosened twice. With both of its rules removed, the storm is back (1,365 resets in 140 s), and the referee alone stops that run; of the random seeds, 201 is the first red one. It does not count the resets of a host that a fault is aimed at, nor ask how soon a host fails over. Only scenarios do. |
| The audit's leavers' keys (f69a1ba) | Sound, and stricter where such a "fence" excused errors. No path's key ends in FFh, and a write under a removed one is still late. |
| The histories' guest with no locks does not shrink in a migration (74f0b9d) | Looser. It shrinks again in half of its migrations, whose target then reopens as under `-drive`: the imitation is no QEMU by name, so its old descriptor gets the documented `EBUSY`. |
| LIO's cluster test and its relay (f8ad95f) | As strict, says a second reader, who read it and did not run it. It had held the host's last connection, which had become a refused extra session. Now all four sessions are held, exactly one must carry the late write, and the limits and the bytes are unchanged. The other two hosts still meet refused sessions. The relay passes on a hang-up unless it is holding, so a held write can still reach LIO. |
| The same: the fenced host could not log in for 120 s | The relay's fault. LIO takes one login at a time and waits 15 s for a silent one. We give a login up after 5 s, and always reset its connection, which the old relay hid from LIO. So each try left an obstacle that outlived it. A real array gets the reset, or after a cut waits once for each session. What remains: we never get into an array that takes more than 5 s over every login. |

## The reviewers' own edits, and the end of format 1

Judged by a reader who wrote none of them.

| Edit | Verdict |
|---|---|
| The histories' excuse for `EBUSY` (93708ae) | Stricter. Every shrink that excuses now did so before, and a refusal under the writer's own lock is a new violation. |
| The guest with no locks shrinks again, and its target reopens (9442f4f) | Stricter than its parent, and still **looser than before 74f0b9d**, for a reason: no history writes through a descriptor under which the file shrank. Only `test_qemu_without_locks_is_never_refused` does, with no faults. Naming the imitation `qemu` does not restore it: one process then stands for many QEMUs, and rightly gets `EIO` as it opens a disk that it has lost (19 and 13 times in two runs). It would take a process for each. |
| Scenarios in 730275f and 15f6252 | Stricter. The first only adds. In the second the earlier guest's handle is now writable, or a new rule would refuse it before the one under test. The wait for the recovery comes after the times that are measured. |
| `successor_waits_for_its_source` has another scenario (ce7f08b) | As strict. A second rule now outwaits a silent source, so the old scenario passes without this guard. It still runs, and the new one is red. |
| The dark port's limit, 48 s for 25 (bb421b3) | **Looser than it needed to be, and half restored.** In four seeds writes were back within 16 s where aborts are answered, which has its 25 s again. With silent aborts they took 26 to 36 s, so there the system misses 25 s, as docs/storage.md admits. It keeps 48 s, and its mutation is red. |
| The tests of format 1's conversion (1c72c8b) | Gone with their mechanism. The refusal of such a volume has a test. |
| The tests of five feature flags (1c72c8b, 6602eab) | Gone with the flags. The switch keeps its five mutations, its seeds and its test under load. That a new field waits for its feature is shown by one scenario, both ways, but **no longer in the random seeds**, where `handoffs` is always on. Nothing tests that a resume is refused while it is off. |

A history could pass with no exported guest if `atsfs-guest-relay` was not built, since clients took the missing program for a failed request.
That is now an error of the test, and so is any run with exports in which no exported guest wrote.

## After the simplification

Judged from the diffs by a reader who wrote none of them, and did not run them.

| Edit | Verdict |
|---|---|
| The simulation's guest saves its token after a waking (71ae3b6) | The test was wrong, and is now stricter. A handle has one callback for its token, and the guest and the checker each replaced the other's. A daemon saves every change, so the refusal for a stale token was no fault of the system. No excuse is added, and a guest that lets go is now checked from its first attachment. |
| `CheckedFile::append_into` (5810486) | As strict. The offset is checked against the same bounds, over the same span of time, and the write still cannot excuse itself. A write that fails is now known by its place, so it excuses less. The core's ordering of appends has gone with its mechanism, which only the simulation used. |
| The dark port's restored limit (43f3499) | Stricter than its parent: even seeds keep 48 s, and odd ones have 25 s again. It is **still looser than in 2055eae**, where all had 25 s. With silent aborts the system misses that limit, and the limit was raised instead of the system mended. |

## The stall of a recoverer

`stall_takeover` let a recoverer's new sessions escape after a second, so one that dropped a session with an overdue command finished its job and was never fenced.
The stall now lasts until the fence. A second reader found the system right and the fault stricter: old sessions stay held as before, and the draws and assertions are unchanged.

## Paths that come and go

| Edit | Verdict |
|---|---|
| `test_a_name_that_is_not_admitted_costs_only_its_session` (7069fa1) | Weaker: it gave the reservation to another host, and so went round a mount that now failed. Restored, and run on an array that admits by name too. The system is mended. |
| The pin of `extra_session_refused` (7069fa1) | Stricter: 400 seeds of a whole cluster must reach it, and the unit test that it named still runs. |
| `SharedRegistration.AKeyThatOnePathReplacedIsNotCalledDrained` (by this review) | It needed its guard only if the same path happened to register first in both lives. One portal is now slower, so it always does. |

## Ports, the shared reset, and Debian 13

| Edit | Verdict |
|---|---|
| Other scenarios for `reset_leads_to_no_reset` and `reset_hides_no_failure` (5ba32f4, 3d6607d) | As strict. Each old scenario still runs, the dark port's with 25 s on all seeds again, and each mutation is caught. |
| `although_logins_are_refused` became `although_a_path_is_slow_to_return` (5ba32f4) | The test was wrong: put back, it fails 7 seeds of 12. In the one that was traced the port was cut before it had told of the reset, which is a failure of that port. So no test has a port that tells of a reset and then refuses logins. |
| Half of the seeds and histories draw ALUA (7a8c4aa, 2721526) | Wider. Each has dice of its own. In those seeds one fault kind hits all hosts instead of one, and so excuses all; the other half are as they were. CI's only history with two paths is new. |
| The referee's second for a reconnection covers every port state | As strict for standby, the only old one. A port that is merely non-optimised excuses its hosts too, which is generous: only directed tests show that it costs nothing. |
| Standby admits MODE SENSE | Right, by SPC-4. A login stops at the port's state before it asks. |
| `test_late_targets.py` on QEMU 11 (49ff149) | Unchanged below 11. There the migration must fail with QEMU's own words, and the source go on with the right data. |
| `test_documented_commands.py`, `test_package.py` (66a0f63, 837d871, dbab058) | As strict. The same documents run; the blocks that format and mount moved to the guide, which `test_guide.py` runs. Three units are verified in place of one. |
## File exports

| Edit | Verdict |
|---|---|
| `test_held_requests_end_with_their_guest` (e29dc85) | As strict, and it runs on two more disks. For a socket the wait that is now written out is the one that `wait_until_stopped` made, and nothing else has changed. |
| `test_another_host_sets_and_lifts_it_under_a_guest` (543575c) | It keeps both of its front ends. For a file, a peer lifts a cap in `test_a_flood_waits_in_the_kernel_and_is_never_refused`. |
## A recoverer that cannot flush, the order of slots, and the reserve

Judged by a reader who wrote none of them.

| Edit | Verdict |
|---|---|
| `a_recoverer_that_cannot_flush_yields_and_lives` (78b0d00) | Stricter: P5's deadline is back, at three points and with a lost cache. That no replay ends unflushed is now shown by the lost cache. |
| The mutation `overdue_flush_is_sent_again` (78b0d00) | As strict. Yielding now gets a peer past a lost flush, so only a restart needs the second one. The old scenario still runs, with its deadline. |
| `..._yields_only_after_its_resend` (78b0d00) | **It was too loose, and is tightened.** Its 40 s beyond P5's deadline hid a defect, in seed 5. The system is mended, and the deadline is P5's. |
| `a_guest_resumes_after_tidying_and_the_reuse_of_its_slot`, `test_older_clones.py` (67b99df) | As strict. With two slots, the joiner must reuse the one in question. |
| `a_rival_that_has_only_just_joined_is_named` (67b99df) | As strict: no slot has the rival's name when the host rejoins, as before. |
| Four stories of refusals that became one (67b99df) | Stricter. They marked the edges of an excuse that has gone. |
| The reserve's seeds (fe3e2d1, faaa7bb) | New, and narrowed for memory: at most 256 blocks, and with no WRITE SAME only on a tight volume. Every step of a filling still meets faults, but only scenarios have more than one stripe. |
| The reserve was off in all real-process tests but the histories (9d14a79) | **Too wide, and narrowed** to the files that watch the array, and five that have not been tried with it. |
## Old sizes, and the pool at rest

Judged by a reader who wrote neither.

| Edit | Verdict |
|---|---|
| `test_a_guest_is_never_refused_at_an_old_size` seeks first (4012fd9) | **Looser, and it hid a fault**: QEMU does not seek at a resume. Its `once` was stricter, and stays. The guest that has not sought is back as `test_a_guest_needs_no_seek_to_write_whole_sectors`, with `once`, and `test_guests_sizes.py` shows all three engines with real QEMU. |
| `is_asleep` in `worker_pool_test.cc` waits 30 intervals for 3 (0b52eaf) | As strict. The timer's longest period is ten times what it was, so the old wait could have taken a pool at rest for one asleep. |
## Crowded threads, and workers on kernel devices

| Edit | Verdict |
|---|---|
| `Placement.TheCoreReadsAQuietMountAndAWorkerEachFortyRequestsOfABusyOne` (b35ad8b) | As strict, and no fault test. It expects exactly the new number of threads that wait. |
| `kernel_disk_test.cc` and `iscsi_connection_test.cc`, for workers on kernel devices | As strict. They follow new signatures, and keep their assertions. |

`test_a_killed_daemons_writes_are_waited_out` failed without its guard: the new daemon waited 60 s for its namesake and took it over before the held writes were let go.
They are now let go during that wait. The assertions are unchanged. The verdict is [below](#the-last-changes-to-the-harness).

## Histories with file exports, and the eight failures

Judged by a reader who wrote none of them but the last.

| Edit | Verdict |
|---|---|
| A resumed guest reads its backing image as it boots (c8eed76) | The test was wrong, and is as strict. A takeover fails the handles that are open, and the check wanted later ones to fail too. Writable disks already had such a probe. No history has a guest whose opens lie on both sides of a takeover. |
| A history kills all its hosts at once (a8e2434) | The test was wrong, and is as strict. In a red run the hosts went one by one after the last check, and h0 fenced each 5.5 to 5.8 s after its sessions closed, with a window of 5 s. The same commit doubles the migrating guests on file exports, which is more load. |
| Histories with file exports (a9d4bee, 4c5adb3) | As strict. Without `--file-exports` no die is drawn and no check changes. A held file gets the checks of `--hold`, without a socket's excuse for a restart. P9's check is unchanged, so `--fill` with `--migrating-guests` and `--file-exports` is red and not in CI: the promise was narrowed instead, as an fsync waits for the kernel's inode lock. |
| `SharedRegistration.AKeyThatOnePathReplacedIsNotCalledDrained` (63517d9) | As strict. The guard acts alike whichever path is first, and the slow portal picks the order in which it matters. |
| The benchmark restarts the guests of eight hosts side by side (638ed26) | **Easier, and not comparable with earlier figures**, though it is the four starters for each victim that were meant. The takeovers now overlap, and since 8 divides 40, each survivor needs only one victim. Host by host, one disturbed round missed the target with 3.05 s. |
| A history begins once its clients are ready | Judged [below](#the-last-changes-to-the-harness). At a load of 250 a client came 3.2 s late, so the stall at 3 s caught its first write, and its peer had only an empty image to take. Clients that are delayed by 4.2 s fail the old harness and pass the new. No limit, fault or assertion changed. |

## The last changes to the harness

Judged by a reader who wrote none of them, and who ran only the check of the third.

| Edit | Verdict |
|---|---|
| `test_a_killed_daemons_writes_are_waited_out` lets its writes go earlier (d73c503) | The test was wrong, and is as strict. With the guard nothing changes: the new daemon must exit, and one that got as far as waiting for its namesake now fails the test sooner. Without it, the daemon need no longer finish mounting, but the harm is still demanded: an old write must land after a new key on its path. |
| A history begins once its clients are ready (0fc2ab1) | The test was wrong, and is at least as strict. Faults, seeds, limits and checks are the same, and early faults now meet clients that are running. A client that dies before its gate fails the run. A run on several machines still begins at the time that it was given. |
| A forked child gets a main thread (7b7d69a) | Stricter. From a thread that `threading` did not start, on Python 3.11.2, children that return, exit with 3, raise and are killed gave 1, 1, 1 and -9. With the hook they give 0, 3, 1 and -9, so it hides no failure. It uses private names of `threading`. |
| Tests run with the reserve (1a55c48) | Wider: no limit or assertion changed, and the files that keep it off run as they did before there was one. But one `san.` anywhere in a file turns it off for the whole file, unseen. So on real processes the filler meets the array's faults mostly in the histories, and `test_daemon_under_sanitizers.py` runs without it. |

## A short write, a rescue slot and a fenced daemon

Judged by a reader who wrote none of them, and who ran none of these tests.

| Edit | Verdict |
|---|---|
| A history records a short write apart from the refusal of its rest (ceb3228) | The test was wrong, and is as strict. It recorded two calls as one, and so called an acknowledged MiB refused. That MiB must now be read back, the rest must not appear, and its `EBUSY` still needs a holder or a peer's shrink. Other errors are recorded as before. The first entry ends only when the second call does, so it binds reads that much later. |
| `check` lets a writer in a rescue slot stand beside a reader of its name (43947ca) | The check was wrong: a rescue slot has no place for a reader's mark, so `pass_lease` must leave that in the host's old slot. **Slightly looser than it need be**: it compares names, where `is_predecessor` also compares machines, so it excuses a namesake elsewhere. That hides no write, as a rescue slot makes none, and the excuse ends when the lease reaches a host slot. Seed 179 stays in the test, but no unit test pins the excuse's bounds. |
| `test_a_fenced_daemon_rejoins_only_after_its_writes_are_back` (5216364) | The test was wrong, and is stricter. It waited for the message of one of two safe orders. It now forces the other as well, with and without the guard, and demands that the daemon has not rejoined while its writes are held. The workload, the limits and the demand that no old write lands are the same. Only chance, though mostly, gives the first order. |

Two changes to the product were read as well.

- **Not fixed: `qualify --report FILE` (017ee6a) overwrites whatever FILE is**, even if the URL is then refused. With the two swapped, as in
  `atsfs qualify --report /dev/mapper/vms report.json`, the error's JSON goes to the LUN's first sector. This was shown on a plain file. It should refuse a device.
- 6079cba has no fault that was found, and no test. `SizeRefresher::raise` still returns true when a file export that is stopping skips the notice, but that export then stops reading requests.
