# A second reading of the tests of bad sectors, and of older changes to the checkers

These verdicts are model-labelled. The reader did not write the changes.

## With the fixes for one bad sector

These changes do not touch the simulated array.

| Test | Change | Verdict |
|---|---|---|
| `bad_sectors.cc`, delays | In seeds damage excuses them for one grace, not six. Events and superblocks excuse none. | Stricter. |
| `bad_sectors.cc`, resumes | Destroyed slots excuse a refusal only for a slot's owner, and only for its older guests. | Stricter. |
| `bad_sectors.cc`, witnesses | A host counts only if it has had two heartbeats to read that slot. | A little weaker: a slot destroyed just after a join is now excused although a peer runs. That is D65. A jump of the owner's clock counts as a join, which it need not. |
| `guest.cc` | A destroyed lease excuses a refusal only if it lasted until the host ended. | Stricter. |
| An unwritable journal sector, and the root's quota | Expected failures became plain tests. | Stricter. They now check the data, and the error's number. |
| A handoff that cannot be copied | It required the handoff to hold, and now requires a refusal that names nobody. | As strict. |
| Seeds 273648352, 1099660099, 373647132 and 73801769 | Scenarios replace these expected failures. | As strict. All four seeds were run, and are green. |
| `test_takeovers_come_neither_early_nor_late` | This expected failure is gone. | Its four seeds were run, and are green. That alone shows no fix, since seeds age. |

## From 3b9bbe59 to 9cc35496

| Checker | Change | Verdict |
|---|---|---|
| `progress.py` | A failed `ticket` is excused by faults since its own handle's open, not the path's latest open. | Wider, and right. A new story shows that a newer handle has no excuse. |
| `snapshots.py`, `ContentHistory::inherit` | Clones are judged. | New checks. The old ones are unchanged. |
| `FenceWatcher`, needs | Any damage excused an early takeover. Now the recoverer must have called the roll since the victim's last heartbeat. | Stricter. It still excuses a roll call that nobody waits for. |
| `FenceWatcher`, suspensions | A peer may write a live slot, if it changes only the suspension. | As strict. That counts as no heartbeat. |
| `LeaseHistory::note_adopted` | A dead host's hold ends at its adoption. | As strict. That host must be shut out by then. |
| `SyncExcuses` | An fsync may succeed after a takeover, if a write that succeeded vouches for it. | Weaker on purpose, to the limits in the reference: one for each write, 32 in all, and 50 ms. What it vouches for must still last. |
