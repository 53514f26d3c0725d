# The tests that changed with snapshots, mending and status pages

The verdicts are model-labelled, by a reviewer who wrote none of these changes. They cover every test that
was changed after deaf6675, up to 0a68db05, and the last few before it.

## Strictness that was lost, and is back

| Test | What was lost | Now |
|---|---|---|
| The budgets' meter | It ignored all commands to the status pages, so a page for each request would have passed. A page comes every five beats and the third cheapest of 24 requests is judged, so nothing needed that. | The exception is gone, and all budgets hold. |
| `test_an_asynchronous_append_that_fails_leaves_no_zeros` | Its 20 attempts became 12. Where the bug is still open, 12 runs needed 54 attempts to hit it, so 12 attempts miss it one time in twenty. | 20 again. |
| Three tests of `test_between_daemons.py` with `--no-mending` | They hold for that option. But nothing showed that hosts as shipped keep a grow across a damaged first sector. | `test_mending.py` requires the larger size and a clean check, after a peer's grow and after one that reached only the copy. |

## Weaker, because the behaviour changed

| Test | Verdict |
|---|---|
| `test_a_target_is_not_refused_when_another_guest_of_its_shared_disk_is_saved` | Accepted. A saved guest with no locks that has not run beside the writer now needs `--unchecked` to go on. The host cannot tell it from a stale guest, and a refusal loses no data. The test asserts the refusal, and its last check is unchanged. The changelog lacked the step, and has it now. |
| `the_death_of_32_hosts_costs_two_resets_at_most`, `hosts_that_die_within_two_seconds_share_one_reset` | Accepted. They now need all hosts together. The old workload passed only because hosts that nobody needed were taken over, against P8. It is kept as `needs_for_32_dead_hosts_may_come_over_eight_seconds`, with 8 resets in place of 2. The checker lost its excuse for such takeovers, and so is stricter. |
| `hosts_that_boot_with_new_initiator_names_wait_for_room` | For the same reason it misses its minute. Its limits are unchanged, it is a known issue, and a second scenario bounds the miss. |
| `test_a_guests_locks_stay_out_of_the_record` | Accepted. It takes all locks and then tests them, as QEMU does. A test before the lock for writing now publishes them, which a new test requires. |
| Two tests of `test_libvirt.py` | They allow the hook's one attribute, and none of libvirt's. |
| The simulation's `fence_watcher` and `guest` | Accepted. Only runs with destroyed pages, all new, get the excuses. One is wider than it need be: after the first damage, no takeover of that run needs a cause. |

## As strict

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

## Do the new tests fail at random?

They were read for races, and run at a lower priority than a load of 50 to 160 on 32 cores. Those of files and commands ran up to
five times, and those with guests once or twice. None failed. Two older tests were wrong every time: an import, and a list of features.

| Suspicion | Finding |
|---|---|
| A status page is a claim, and a claim ends a write's use as a witness of a rollback. The first page falls just where `test_a_rollback_to_just_after_the_last_heartbeat_is_noticed` rolls back. | The rollback was noticed with the page written before the array's end, in flight at it, and sent during the outage. |
| A count of a quota misses a block that is lent for a whole MiB, and the tests want exact figures. | Six runs with aligned writes were exact. The tests' buffers are seldom aligned. |
| A stalled status page holds up a restart. | It does not. It does hold up an orderly stop, as any stalled command does. |

## Five later changes, up to 2bf37e2f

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
