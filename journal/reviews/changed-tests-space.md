# The tests that changed with unmount, replay, the red seeds and the run directory

Someone who wrote none of it asked of each: was the old one wrong, and is the new one as strict?

## Checkers

With only these three changes, c8361e0 passes the five seeds that they excuse. The 44 mutations that break P3 or P4 in a scenario still do.

| Checker | Verdict |
|---|---|
| `HandoffHistory::may_be_source` | Right. P4 lets the source take its image back, and a source is a host and not a descriptor. It now excuses all of a late source's handles, as it did any other source's. |
| `FenceWatcher` | Right. The write must still come from the slot's recoverer, and before that life is drained. |
| `LeaseHistory::check_carried` | Right. A life is no rival of its own heir. |

## Scenarios and unit tests

| Test | Verdict |
|---|---|
| `a_joiner_that_waits_for_a_slot_keeps_its_key` | As strict. It needs a host that cannot be recovered, which now takes both copies of the journal. |
| `Throttle.BacksOffFromASlowArrayButNeverStops` | As strict. It grows the batch first, and now checks that it is a whole region. |
| `MappedMemory.KeepsAllThatAVersionWithALargerOneLeft`, the fixture `Saved` | As strict. They only pass or remove a witness. |
| `FoundByFuzzing.AJournalThatChangesALeafAndFreesItsMapBlock` | **The old one was not wrong.** It showed that the takeover went on and marked one file. The new one requires that the takeover is stuck, which is [a new bug](../bugs/damaged-lease-drops-journal.md). It still shows that the superblock is spared, and adds a repair. |

## Mutations

| Guard | Verdict |
|---|---|
| `journal_ends_at_gap`, `flush_between_page_copies`, `spare_page_copy_first`, `map_blocks_freed_in_new_tenure` | Still red in the same runs, but as P5: the damage now stops the takeover before `check` sees it. They must go back to P2 if a takeover passes damage again. |
| `region_has_one_owner` | As strict. Its old run is still red, though by a fence. The new one shows a block in two files in its first seed. The old scenario still runs. |
| `given_up_flush_is_no_progress` | 100 seeds in place of 5. Only 6 of them are red, and the first is 22, so the scenario meets that case by luck. All 100 must be green with the guard, so nothing is hidden. |

## New tests

Each of the eight new mutations is red. Five of the seven scenarios in `unapplied_records.cc` are red at c8361e0 too.

- `half_a_replay_needs_the_page_that_it_applied` is green there, and rightly: it guards a limit of the new rule.
- **`an_unmount_overtakes_the_freeing_of_a_file` is green there in 200 seeds.** It is red in today's code without its guard, but would not have caught the bug.
- No test has one copy of a journal wiped and the other unreadable, which [now loses data](../bugs/unreadable-journal-copy.md).

## Promises

P5 was given two more conditions, and has since got its old ones back. docs/repair.md and docs/runbook.md still make an exception to "damage fails only the files that it concerns", and
docs/operations.md has new conditions for a restart. Both are weaker than at c8361e0.
