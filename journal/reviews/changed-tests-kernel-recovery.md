# The tests that changed with moved addresses, clones and the recovery of kernel paths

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

## The new tests, without their fixes

The four that moved fail with the program of 6366beb within their old limits, and were not run for longer. So do
`test_a_restart_is_refused_beside_a_silent_path`, the clone's test and both kinds of name at a moved address. The new
unit tests pass, and four of the five turn their own guards off.

## Promises

Two things that worked are taken back, and the manual says both: a disk that an operator sets offline does not stay so,
and a given name does not follow its address to another portal group. The second
[costs more than was recorded](../bugs/address-changes-its-portal-group.md). That a daemon which ends with a write in the
kernel costs a reset [was not kept across an upgrade](../bugs/volumes-swap-their-addresses.md).
