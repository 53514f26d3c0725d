# A second reading of the tests that changed after b94ca050

Somebody who had written none of the changes read every line that was removed or altered in an existing test, checker, mutation, budget or benchmark, and in the
simulated array, up to 46a540c6. The question for each was whether it is as strict as before. The reader ran nothing, and skimmed most of the new tests.

No target was lowered, and six were added. The simulated array is no kinder: it has four new ways to lie, which only a test that asks for them meets.
One promise is weaker. P12 allows 256 MiB more, for the cache of origins. The changelog says so, but no test holds a real daemon with clones to the new bound.

## Less strict

| What | Verdict |
|---|---|
| `the_filler_gives_way_while_the_array_is_slow` | The filler once had to stop, and now has to halve its pace, since it is a chore like any other. At first it had lost its mutation, and the delayed reads alone might have passed it. Its author then removed the guard `filler_is_a_chore`, and it failed with 1,482 blocks after 1,504. That is its mutation now. |
| The checker of garbage | It excuses a packed version that a guest has covered while the file has a snapshot. Such a pack waits for the next snapshot or deletion, as `docs/snapshots.md` now says. It also counts packs that hold no version, which is new. |
| `test_every_ticket_covers_a_base` | It lost its cases for `--last`, which now refuses an overlay of a file. A new test requires that refusal. |
| The guide's restore, in `test_nightly_backup.py` | A guest that boots from its lost disks may find a later count than `debugfs` saw, since that backup is of a destroyed guest. The other two restores still compare exactly. |
| The budgets of words | Raised for the pages on backups, format and snapshots, and for the runbook. They guard no promise. |

## New tests that were changed after they had failed, or with a fix

| What | Verdict |
|---|---|
| `test_a_host_that_dies_in_a_move_loses_no_write` | It now lets the recovery refuse, and then boots the guest by hand. That is weaker, and the product was not changed for it. The excuse holds for one step and one message, every write is still checked, and `docs/moving.md` states the limit. |
| `test_it_catches_one_that_ignores_fua_once_its_power_is_cut` | The burn-in once saw no loss. The test now holds flushes back, so that there is one. That is sound if a flush had come just before the cut, but the log did not show it. So it is not ruled out that the burn-in missed a real loss. |
| `test_it_catches_compare_and_writes_that_are_not_atomic` | Its hosts now start one by one. On such an array two that start together can win one slot, and never come to the race. The one that then waited for ever now gives up, which has a test. No test starts them together there any more. |
| `test_a_run_that_loses_a_host_shows_nothing_and_the_next_begins_anew` | Its patience rose from 1 s to 10 s, since that now covers the hosts' meeting too. It asserts the same. |
| `two_packed_versions_are_merged_and_packed_again` | It expects three packs in place of one, since only a few versions are unpacked at once. It also bounds the space meanwhile, which is new. |
| `test_a_quota_is_in_the_metrics` | For a while it took anything from 16 MiB to what had been written. The reader objected. It now takes 5 MiB, or 6 with the block that starts the count. |

## Deleted

| What | Verdict |
|---|---|
| `test_nightly_job.py` and `test_nightly_job_goes_on.py` | They tested the guide's script, which `atsfs backup` has replaced. At first three cases had no successor: a restore that is killed at each step, an old snapshot that is in use, and nights that fail. All three now have one, and a snapshot taken by hand must again survive. |
| What of those is still not repeated | A round is not killed at `renameat2` or `fallocate`, nor ended by SIGTERM during a freeze. The lost image is now deleted, where it was emptied. An emptied image counts as the same disk, so only the rule of `--keep` protects its backups. |
| `Calm.ALoadThatNeverEndsBecomesUsual` | Its rule has gone. The filler's scenario requires that it never stops altogether. |

## As strict, or stricter

| What | Verdict |
|---|---|
| `test_a_mount_with_neither_daemon_nor_keeper_gives_errors` | It no longer excuses a hang. Its twin for a file export was a known failure, and must now pass. |
| Two tests of a new daemon that ends a stuck mount | They kill the warden first, or it would do the new daemon's work. |
| Three tests of a save with another XML | They remove the stamp, so the older check is still tested. Stamped saves have cases of their own. |
| `test_a_medium_can_be_left_out_if_it_is_marked` | It also requires that an unmarked medium stays in the ticket. |
| `test_a_lun_that_shuts_us_out_is_not_called_blank` | Its array now lists the names that it admits, or the command would take its port's name and not be shut out. The assertion is the same, and a refused login would not satisfy it. |
| `Visit.IsNotMadeByAWorkerUnderLoad` | It was turned round with the code. Such visits [were slower](../busy-rates.md#first-writes). |
| `a_turn_for_a_snapshot_takes_on_the_collection_that_it_finds` | For a while it ran only without packs. It now runs both ways. |
| `test_the_space_of_deleted_snapshots_comes_back` | It waits for fewer blocks, since two nights are packed. Both counts are still exact. |
| The seeds from 93,000,000 | They pack eagerly and scatter their pages. No existing test ran those. |
| Tests that match a metric's line | They expect or remove the label `volume`, and compare the same values. The dashboard's test first makes a quota and opens an image, for its new panels. |
| `test_upgrade.py`, `saved_layouts.txt`, `demand_test.cc`, `versions_test.cc`, `test_benchmark.py`, `scenarios/backups.cc` | They follow new features, fields, names and scenarios, and still compare exactly. |

## The benchmarks

No baseline was changed.

| What | Verdict |
|---|---|
| `deletion` | Packing at first lay outside the bytes that its target judged. The sum now has the same bound of 10. The space now includes the maps, and the hours include the packing. |
| `large-week` | It had measured an image of 26 GiB under the name of 4 TiB, and now takes the large one. So its earlier figures do not show its targets. It also waits for each night's packs, so it shows a packed image at rest. |
| `storm-unready` | It takes the reserve from atsfs, and nothing from thick. |
| `backup-night` | Its 6,000 disks are clones of 16 MiB of data, with four new pages each. So it shows the cost for each disk, and not that of a real night's bytes. Its guest is timed for 10 s, and nothing checks that the night lasts so long. |
