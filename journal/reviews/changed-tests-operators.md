# The tests that changed with dead mounts, late keepers and two operators at once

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
