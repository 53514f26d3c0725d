# The tests that changed with the fixes of backups and snapshot commands

A second reader, who wrote none of them, compared each test or checker that cb655cfa to a2976802 changed with its earlier form.

| Test | Change | Verdict |
|---|---|---|
| `history/checks/snapshots.py` | A fence excuses a failed command only near it in time. | **Stricter.** Before, one fence anywhere excused every command of the run. A fault or fence of an unrelated host still excuses. |
| `commands_from_many_hosts_reach_the_holder_in_turn` | It counts 15 aims instead of 15 removals, and looks again afterwards. | **Stricter.** The old count was the remover's own word. Faults, timing and seeds are the same. |
| `test_nightly_backup.py` | It compares the backup with the restored image's snapshot, since the VM now runs on the image. | **Stricter.** That comparison alone would prove nothing, because the restore ends by sending that snapshot over the backup. But the guest's count must be the same before and after, and the guest must boot and find it. `test_a_lost_image_never_replaces_its_backup` compares every byte. |
| `test_saved_layouts.py` | One more saved type. | **Stricter.** Its record was not renewed until 2c8d0d7b. |
| `test_a_receive_outlasts_a_wait_for_space` | The copy gets a snapshot first. It waits for the draft and 3 s more, instead of an interrupted write. | **As strict in its outcome, but it had lost a case.** The interruption is gone, since the daemon writes. The old workload, a copy with no table yet, was no longer run. It passes, also when starved for 40 s, and is back as the case `table`. Neither case proves that the wait has begun: on a slow machine 3 s can pass anyway. |

## What was tried against the fixes

All on real processes, with a peer of this version and with one of 3b9bbe59.

- About 1,200 random streams onto images and, without the older peer, clones. Most met a fault at a random write: errors, a full thin array, tears, power cuts, an eviction, or the death of the receiver, daemon or host. No byte was wrong, no snapshot changed, and `check` was clean.
- Rollbacks and deletions with a crash, a power cut or failing writes at each step.
- Both versions' commands through both versions' daemons, under a writer on either.
- On this version alone: qcow2 images as streams, a quota, and a snapshot's hold under a bad sector and a dead host.

It found [a cut image](../bugs/repeated-receive-cuts-the-image.md), [a long wait](../bugs/group-keeps-its-images-beside-a-receive.md), [errors that hid a change](../bugs/late-failure-hides-a-change.md)
and [a rollback that gives up](../bugs/rollback-gives-up-before-an-upgrade.md). Failing writes leave the zeros of known issue W160 just as a death does.
`atsfs resize` is now refused while any program has the whole image locked, even for reading; 3b9bbe59 allowed that.

The nightly job and plain backups were only read.
