# The tests that changed with durable claims, recorded releases and the kept slot

By someone who wrote none of it. No limit, timing or seed was changed. One workload was, and one check of the referee allows a little more.

| Test | Verdict |
|---|---|
| `FenceWatcher::require_a_need` | Accepted. It dates each slot's silence by that slot, which changes nothing for a life with one slot. For a life with two, the old one blamed a peer that had kept the rules, and the new scenario blames the host. Eight mutations of needs still break P8, four of them by this very check. |
| `Referee::check_reset` | Accepted, though it allows more: a reset at most 300 ms after its sender read that one slot while it was being drained. It still counts against the victim's allowance. The old one was wrong, since the sender waits up to 200 ms between the two, and it does call the new scenario broken. All 18 mutations of P9 still break it. That seed 866 was this race is not proved, as its file says. |
| `Repair.AppliesAJournalThatIsNewerThanARestoredSlot` | Accepted, but its workload lost a host. The old one now stops at the referee's P3: the restore lets the number of a life that had left, and written no journal, come again. With only that check off, the old workload passes every assertion, so it hides no loss. The assertions are unchanged. To make the referee forget such lives at a restore would have kept the workload. |
| `DamagedTakeover.WritesNoMapThatTheVictimHadReleased` and `NorOneWhoseRootHasAStaleCopyAndASpoiltOne` | Accepted. They wipe the release, or they would no longer reach the older rules, and their assertions are unchanged. The first one's new 3 s come before its workload. |
| `DamagedTakeover.NorOneWhoseRootHasAStaleCopy` | Stricter: it runs with the record and without. |
| `DamagedTakeover.NorOneWhoseRootHasTwo`, and its wrapper in `test_restored_superblock.py` | Stricter: it is now an ordinary test. It fails with a replay that passes over releases. |
| `test_a_host_whose_slot_cannot_be_read_answers_its_guests` | Stricter: it is now an ordinary test. **But it is weak.** With the programs from before the fix it passed in 2 runs of 8. It takes any answer, so it should also demand the rejoin. Nor does it try to resume the guest. |

Each of the four new mutations breaks its promise, and the five new scenarios pass for 20 seeds each. The new known issue fails as expected.
No new test covers a release in a full journal, a release that the array refuses, or the release before a renewal.

The documents promise no less. Two recorded costs were too low when this was written: see the attacks on [the release](../bugs/replay-guesses-a-release.md) and on [the unreadable slot](../bugs/unreadable-slot.md).
