# The tests that changed with sources and snapshots that take no locks

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `test_the_target_of_a_failed_migration_cannot_write_although_its_source_had_not_written`, no longer a known issue | Stricter: ten cases, and the target's write must fail, both before and after the source ends. Its wait for the release only makes sure that nobody holds the image. Run. |
| `test_a_source_without_locks_does_not_overwrite_its_target_on_one_host`, replaced by `test_after_a_migration_without_locks_on_one_host_only_one_side_goes_on` | Stricter: twelve cases, and the loser can neither write nor read. Its target now starts paused and is continued. Targets that run at once were tried by hand. Run. |
| `test_a_snapshot_that_qemu_formats_keeps_writers_off_its_base`, no longer a known issue | As strict. The steps are the same, and the check is that of the other snapshots. Run. |
| `test_a_guest_that_has_no_lease_keeps_out_a_peers_exclusive_lock` | Accepted. The old guest held no lock, so the test asked for something wrong. The new one first shows that the lock is refused on the guest's own host. It fails as expected. |
| `test_a_host_whose_slot_cannot_be_read_answers_its_guests` | As strict: the same fault, times and check. Only the peer starts later. It fails as expected. |
| `test_sendfile_on_a_stopped_host_gives_no_old_bytes` | Stricter: five rounds, of which each must be right. A round's first read may now be repeated until it gives the new byte, which only prepares the round. It fails as expected. |
| `test_sixteen_paths_can_all_go_and_come_back` | Stricter: four tries, of which each must be right, so no failure is tried away. Not run. Each try leaves its emulated host running, and all share one time limit. That matters only if the bug is missed repeatedly, or once it is mended. |

The new tests wait for conditions, not for times, and nothing was seen that would fail at random. The first three above were run with QEMU 10.0.

No promise became weaker. But the documents said too little in two places, as [the attacks](../bugs/source-that-had-not-written.md) showed: a source that goes on
did not always refuse its target, and the cost to guests that share a disk is not confined to one host.
