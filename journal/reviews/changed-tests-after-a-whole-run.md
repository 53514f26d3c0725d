# The tests that changed after a whole run

A reader who did not write them compared the diffs from 95aa8930 to a5e3d6d8, and did not run them. The verdicts are model-labelled. No tool changed, and nor did the simulated array.

| Test or checker | Verdict |
|---|---|
| The histories' excuse for a failed snapshot command | Stricter: the setback must also be recent. |
| The switchover into a stall | As strict. The old form could wait for itself. The stall can now last 6 s, and the assertions are the same. |
| The word from an earlier attempt | Narrower, but right: its short migration is D12, and it is slowed exactly as before 4cdbfb07. No other test is slowed. |
| Three formats on LIO with `--new-lun` | As strict in what they test. The reading of a whole LUN on LIO is left to one test, which uses no kernel device. |
| Two guards with other tests | As strict. Each must still fail without its guard, and the former tests stay. |
| The three plain tests of lost slots | The same, with their steps moved into functions. |
| D7's expected failure | Wider, with five cases. But its old case, a lone host that restarts cleanly and only reads, is not among them. The reader asked for it back. |
| The late host's change at an upgrade | As strict, and it can no longer hang. |
| A peer's growth just before a receive | Stricter: it waits for the state that caused the bug. It depends on a count of `fcntl` calls. |
| An older daemon without digests | Stricter: both cases now lose the keeper. |
| Swallowed logins | Stricter. The new limit of 25 s goes by the wall clock. |
| An older host that loses power | Replaced by another claim, since the fix that it tested let old writes land and was undone. The refusal is D117, and is in the changelog. |
| Five budgets of words | Looser: the changelog's by 26%, and the others by 4 to 9%. They guard no promise. |

All other changes only add tests or a mutation.
