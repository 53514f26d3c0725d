# The tests that changed with what a repair leaves behind

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `wait_until_listed` in `test_second_migrations.py` | As strict: the same condition and the same 60 s. It now fails by an assertion. Not run. |
| `test_a_stalled_repair_does_not_undo_a_grow`, replaced by `Repair.UndoesNoChangeOfTheSuperblockSinceItBegan` | Accepted. Both are new with the fix. The second also covers the verdict on draining, and demands that sector 0 is unchanged. It is weaker in one respect: it changes the superblock after the plan is made, not before the repair looks for hosts, and it does not read data back. The case with real processes was run by hand, and passes. |

The other tests are new. They kill hosts after an fsync and wait for no time, and nothing was seen that would fail at random. All of `tests/check` in Python passed on a heavily loaded machine.

No promise became weaker. Two costs are new and are in [the guide to repair](../../docs/repair.md): a root directory that is made again is closed, and more files are set aside.
The second is [wider than was first written](../bugs/repair-keeps-name-after-a-wiped-journal.md), and the same attack found a road on which a file that has lost data keeps its name.
