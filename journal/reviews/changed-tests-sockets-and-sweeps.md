# The tests that changed with forced-off guests, early targets and sweeps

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
