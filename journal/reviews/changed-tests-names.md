# The tests that changed with iSCSI names, kernel paths, `qualify`, `format` and the repair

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

## The new tests, without their fixes

Those of `test_initiator_names.py`, `test_qualify_command.py` and `test_sessions.py` were run with the programs of c8361e0. They
fail there, but for two:

- `test_after_an_unmount_the_same_names_do_for_another_portal` guards against a cost of the fix, and so passes. It has no twin for a
  restart, where that cost was found.
- `test_urls_of_two_luns_are_refused_before_anything_is_changed` passes for `format --force --skip-qualify`. So nothing tests
  `require_one_lun`; that needs a first URL that answers late.

The new unit tests, the kernel's and `test_foreign_reservation.py` were run only with their fixes.

## Promises

None was reworded. But the operations manual still says that paths can be added or removed at a restart, which a given name
could no longer always do. And the known issue of two machines with one name is narrower than the bug.
