# The tests that changed with mixed versions, `format` and a restart after a grow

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

## What two earlier reviews asked

These are [the one on a noisy machine](changed-tests-noise-and-tools.md) and [the one on appends](changed-tests-appends-and-locks.md).

| Test | Verdict |
|---|---|
| `test_an_operator_follows_the_guide` | Done as asked, and accepted. Only the two sections that format have 900 s, and all else has 400 s again. The 1,500 s count from the end of the set-up. Read, not run. |
| `test_quick_run_fills_in_the_table` | Done as asked, and accepted. The bound is lifted only for the one stream of `silent-path`, in a quick run. Read, not run. |
| `test_migrations_and_growth_under_compound_faults` | Done as asked, and accepted. It demands 140 writes of one image, and a late delete is a delete again. One run of `all_kinds` passed, on a busy machine. A run that is too slow for 140 writes still fails, as it did. |
| `check_progress` | Done as asked, and accepted. It forgives only a run with both `fill` and `exports`, and CI has none. Read, not run. |
