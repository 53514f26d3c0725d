# New seeds of every kind, with clones and mending

Of 138,164 new seeds, 32 were red. None lost a write or read a wrong byte. One let a peer write under a live host's shared lock, and that is fixed.
Two let a third host take an image in spite of a handoff, after its lease was destroyed, and that is open (W18).
The causes are model-labelled, from the traces, by a reader who had written none of the code.

## What ran

Each kind ran from each of twelve bases: 0, 200, 300, 400 and 500 million, the same after one billion, and 10 and 11 billion.
A seed is a base, plus the kind's million, plus a number that counts up from the offset.

| Code | Offset | Seeds | Red |
|---|---|---|---|
| d2a14340 | 613,000 | 14,504 | 3 |
| 28b099ff, with the checker of 7a978b62 | 614,000 | 13,124 | 1 |
| ca7398d8 | 647,000 | 100,800 | 26 |
| ca7398d8, only kinds with snapshots | 660,000 and 670,000 | 9,736 | 2 |

| Million | Kind | Seeds on ca7398d8 | Red |
|---|---|---|---|
| 3, 9 | ordinary; filled journals | 23,800 | 0 |
| 53, 63 | zeroing ahead; few keys | 25,200 | 3 |
| 73, 79 | destroyed pages | 42,000 | 19 |
| 91, 95, 98 | snapshots; clones; many early records | 14,800 | 1 |
| 99 | snapshots and destroyed pages | 4,736 | 5 |

Those of ca7398d8 held 183 million requests and 213,969 takeovers. A seed with snapshots costs five to eight times as much as another, so they had fewer there, and 61% of the first two rows.
With timed fencing no page is destroyed. The campaign was not repeated after the last fix, 92315609.

## Fixed

| Seed | Cause | Scenario |
|---|---|---|
| 1573647872 | A writer turned reader on a destroyed lease, and was mended as neither. | See [its entry](../bugs/a-reader-was-lost-in-a-mending.md). |
| 1095614238 | The array refused a snapshot of an idle image, and then the release. Nothing tried that again, so no other host could write the image. | `a_failed_snapshot_does_not_keep_an_idle_image` |
| 499613039 | A mender stalled, and a peer made the page readable. It then took "I can read it" for a fault of its own paths, and failed the requests. | `a_mender_goes_on_after_a_peer_has_made_its_page_readable` |

That last scenario first failed in one seed of six. We guessed at the pause's length, wrongly: the caller must have the lowest slot.

## Open

Each has a row in [the known issues](../../docs/known-issues.md). Most of their tests are seeds, which show nothing once the core's timing moves.

| Row | Seeds | Cause |
|---|---|---|
| D13 | 63647445 | Two changes waited for a handoff that was never released, one after the other. |
| D136 | 1273613004, 1073648219, 1473648528 | The tidier gives a file up at the second damage, and a mending that failed rests for a grace. `a_routine_sweep_frees_what_a_late_mending_has_left` bounds the delay. |
| W17 | 273648352, 573648403, 1099660099, 299647190 | A lock was refused. Each time the slots were destroyed within a second of a takeover's end, so we infer that peers had not yet seen that end. |
| W17 | 373647132 | The recount lost its compare-and-write to the sweeper, and then rested for a grace. |
| L33 | 1073647901, 473647997, 1273648402, 1079648257 | A joiner waits for damaged slots only until their mending fails. Each namesake here was the same machine's earlier life. |
| D139 | 79648349, 479647730 | A host unmounted, and its farewell was destroyed. Its guest was then refused. |
| D139 | 573647418 | The events were destroyed, all hosts died, and then the slots were destroyed. A life with no journal page had left no trace, so its slot was mended with its predecessor's number. |
| W18 | 1079647857, 1073650698 | A handoff is only in the lease, and its holder had died or been fenced. |
| W18 | 99660018, 299647146 | The replay refuses a file with no lease, and with no root page or one copy. In the first a snapshot was the file's first change. The mending waits for that takeover. |
| D141 | 73649807 | The mender read a free lease, stalled for 39 s, and read the inode of a file that had been made meanwhile. |

In 573647418 the slot's next host gets the lost life's number, and so its claims. We staged that with two held images, and with the checker's objection to the number taken out.
In four seeds the new host wrote both, all data read back, the volume filled, and `atsfs check` found nothing. That host was the same machine each time.

## The test was wrong

Only the first is mended. The others came after the code was frozen. Each is too strict or spoils its own run, and hides nothing else.

| Seeds | Cause |
|---|---|
| 299613151 | A restart adopts a lease before the old slot says "recovered", and the slots were destroyed in between. The checker now ends the dead life's hold at the adoption, and requires that it was shut out. `a_second_replay_spares_what_a_restart_has_adopted` shows that the data is kept. |
| 1091647153 | `earliest_cut` knows a write by 16 bytes. Writes 2052 and 2676 share theirs, so it put a right snapshot's cut far too late. It should ignore writes that began after the command returned. |
| 253647054, 263647783 | A returning path's old key needed a reset. The checker allows 1 s after the fault, which leaves out slow logins and the wait at the reset board. |
| 1599647084 | Snapshots had really filled a volume that the checker takes for roomy: 5,035 of 5,120 blocks. |
| 1073649507 | `is_mended` overlooks regions that a grow has added, so a second page was destroyed while the first was being mended. |
| 1273648810, 1273649164 | The LUN that the seed drew is too small to format. |

## Two excuses were narrowed

| Excuse | It was | It is |
|---|---|---|
| A sync after a takeover | A failed write still counted, so with a good one it excused two syncs. | Only writes that succeed count. Three unit tests bound it. |
| A resume that is refused because its event is gone | Any later life with that event's sector excused it, once it no longer served. | The sector must really be overwritten or damaged, and such a life must have ended before the mount. `a_guest_resumes_until_the_event_of_its_takeover_is_overwritten` has both sides. |

All but the first row of seeds ran with both. The refusal itself is by design (D15).

## Beside L33

The search for a fenced host with the joiner's initiator name also takes an unreadable slot for an empty one (`read_sectors` in `namesakes.cc`). We found that by reading, and no test shows it.

## After the last fix

On 8a75bf99, two of 2,252 further seeds with destroyed pages were red. By their messages alone, 73700296 is D139 and 1573700354 is W18.
