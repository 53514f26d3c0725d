# The tests that changed as two fixes were undone

By someone who wrote none of it. No limit, workload or seed was changed to make a test pass.

| Test | Verdict |
|---|---|
| `wait_for_release`, in `tools/lab.py` | Stricter. The old one looked at the volume's first file, and this demands exactly one of the name. Its users in `test_kernel_memory.py` assert what they did. Those were read, not run. |
| `run_atsfs`, in `tests/history/clients/mount.py` | As strict. No check changed. The client makes no descriptor inheritable, so the exec still closes each. Read, not run. |
| `test_host_fails_during_a_handoff` | As strict. Only `releasing` does without the answer to `migrate-continue`. That also hides a refusal, but the step must still see the source's change of the lease held. Its cases pass. |
| `test_a_forced_format_spares_a_host_that_mounts_as_it_sets_its_mark` | Stricter. The two old cases stay, and one with reservations is added. |
| `test_a_cache_that_is_lost_without_its_notice_takes_no_write_with_it` | Accepted. The two cases with the guard on are as they were. With it off the writer may fail only if the log says that the LUN went back, and the write must still be lost. Read, not run. |
| `so_it_does_after_a_checkpoint_that_failed` | New. The scenario whose steps it shares has the same stall and checks as before. Read, not run. |
| `test_a_host_whose_slot_cannot_be_read_answers_its_guests` | Accepted. [Its fix](../bugs/unreadable-slot.md) was undone, so it is expected to fail, and the README has the issue. Its steps and waits are the same. The sentence that left the reference had come with that fix. Read, not run. |
| `test_a_standby_keeps_a_shared_disk_when_the_other_guest_is_started_again` | Accepted. [Its fix](../bugs/standby-taken-for-a-target.md) was undone, which makes P4 true as it is written. It fails as expected, with the same steps but for how it waits for the release, and the README has the issue. |
| `test_a_source_that_began_under_a_writer_does_not_overwrite_its_target_on_one_host` | New, and passes. It was not run with the fix that was undone. |
| `test_a_source_without_locks_does_not_overwrite_its_target_on_one_host` | New, and fails as expected. The README has the issue. |
| `test_a_sound_image_is_released_while_another_keeps_the_journal_full`, `test_nor_does_a_full_array_hold_up_a_release` | New. Both pass, and both fail with the programs of 4671061. |
| `test_a_host_with_an_older_run_directory_does_not_vouch_for_its_guests` | New. Any QEMU on the machine keeps that host listed, so beside other tests it cannot show that its own guest was counted. It cannot fail for that reason. |

A forced format, which now always reads the slots again, still went through after a stop, after a host's death, and with a slot that could not be read.
