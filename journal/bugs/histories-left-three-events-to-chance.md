# The histories left three events to chance

**Found by** counting what each run asserts, on a machine with eight times more runnable threads than cores. No run was seen to fail for these.

| A run must have | Fewest seen | Now |
|---|---|---|
| a stale guest that is resumed | 2 | Each exported guest tries the source of its first migration. |
| each kind of move between file exports and mounts | 4 | The guests with locks make every kind once, before they go by their draws. |
| a contested name | 5 | After the last fault, two hosts join every race. |

**Cause.** Each was drawn at random, a few times in a run, and a slow machine has fewer draws.

**Fix.** As in the table. No fault, limit or check has changed.

**Test.** The runs in `tests/history/test_history_runs.py` that assert them.

**Cost.** None is known.
