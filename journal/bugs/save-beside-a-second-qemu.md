# A save outlived another's write on its host

**Trigger.** A QEMU with no locks is saved and left running. A second QEMU, or a tool, writes the image on that host. The first one's
ticket was still good, so its save could be restored over the newer disk. So could a paused target on another host go on.

**Cause.** With `-blockdev` and no locks, a save makes no call on the image. So the hold lasted until the close, and was entered after the other's write.

| Option | Outcome |
|---|---|
| Let no two such QEMUs hold one image | Guests that share a disk on purpose stop working, and tools are not covered. |
| Enter no ticket at such a close | It refuses a sharing guest's target on the same host, after its source has gone. |
| Enter it only if the QEMU has a connection | A monitor has one too. |
| **Before the other's write, set a bit in the ticket, in each process of that host that has it** | Chosen. No save is ever given that form. |

It costs one write of the lease for each such hold. A sharing guest with no locks now needs `--unchecked` to be restored.

**What no host can cure.** The saved QEMU itself can still be given `cont`. Take two histories. In one, A is saved, B boots and writes, and A goes on.
In the other, A and B share the disk on purpose: B boots and writes while A is idle, and then A is saved and goes on. QEMU sends no flush for
a disk that is clean, so both make the same calls: A's open, B's open, B's write, A's seek. The first A is stale and the second is rightful.
`test_a_saved_guest_without_locks_does_not_go_on_after_a_boot_on_its_host` is the first, and
`test_a_target_is_not_refused_when_another_guest_of_its_shared_disk_is_saved` has the second. [That proof fell](../reviews/refuting-the-incurable.md#a-later-attempt-l26), and both tests have changed.

**Test.** `test_a_save_is_void_once_another_has_written_beside_its_qemu`.
