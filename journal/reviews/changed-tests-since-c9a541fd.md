# The tests that changed since c9a541fd

This covers every change to an existing test, checker, harness, model or table, and to `san/`, from c9a541fd to 8373f2b1.
The verdicts are model-labelled, by a reviewer who wrote none of the changes. They come from reading, unless a line names a run.
All runs were on a very busy machine. *Sanctioned* means that the behaviour was meant to change, and that the changelog or the manual says so.

## Weaker, and now restored or shown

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

### How a connection is missed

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

## Weaker, and left so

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

## Sanctioned changes of behaviour

| Change | Verdict |
|---|---|
| A cancelled target is no longer refused, but one whose source went on is | Sanctioned, in two scenarios, `test_leases.py` and the histories. |
| The tests of a refused `rm`, `mv` and `cp --force` became one | Sanctioned. The stale guest must still not write, in six cases. |
| `Fleet.wake`, restores, copies and second disks give `--unchecked` | Sanctioned. `test_unlisted_guests.py` has a restore without it. |
| Sources are guests, targets have `--from` or a name, and waits for a free image wait for a hold | Sanctioned: a guest with no locks holds from its open. |
| Early clients of a socket have `-incoming` and a ticket | Sanctioned: one that boots needs none. |
| libvirt's `--xml` comes from `dumpxml` | Sanctioned, and hand-written XML has a test of its refusal. |
| Tests and mutations of the list, the census, System V memory, `Occasion::run` and ring stamps went | Sanctioned. None of the seven mutations' guards is left in src/. |

## As strict, or stricter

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

## The runner

No way was found for `./dev test` to succeed after a test has failed, crashed, hung or been left out. Each test must report exactly once,
after its teardown, and a job's exit code counts as well. A failed collection or build ends the run.
As before, a skipped test and a known issue that passes do not fail it. `./dev test TEST` guesses from the source what to build, so it could run an old program.

## Later changes, reviewed by somebody who did not write them

| Change | Verdict |
|---|---|
| In `scenarios/fleet.cc` a guest calls `begin_run()` after its lock | As strict. The mount and the socket export both do so, and no assertion changed. |
| The first writer of `a_writable_handle_notices_that_a_tidier_now_writes` is no guest | Stricter, by reading: no change of ticket now does the guard's work. Its checks and its mutation are the same. |
| `test_nor_can_it_if_its_source_kept_its_descriptor` and `test_a_paused_target_without_locks_gets_no_target_once_its_disk_is_written` cancel the name before the source ends | As strict. A cancellation voids no ticket, so the later write must still do that. The assertions are the same. |

## That reviewer's own changes, which nobody else has checked

| Test | Change, and why it is as strict |
|---|---|
| `test_a_target_that_has_not_written_outlasts_a_resize_and_a_failed_migration_of_its_own` | It waits until the target holds the image, which is free for only 0.1 s. That is one more demand, and the rest is the same. |
| `test_a_guest_that_saw_no_cache_is_flushed_though_its_note_has_gone` | Its guest arrives from no source, so its export has `--unchecked`. It is about flushes, and the assertions are the same. |
| `test_the_name_of_a_failed_migration_does_not_keep_out_the_next_target` | New, for [a bug](../bugs/old-name-kept-out-the-next-target.md). The test that found it is unchanged. |
| `test_target_whose_guest_has_no_rings_yet` | Its migration crawls until both daemons have seen the connection, which alone carries this ticket. The assertions are the same. |
