# The tests that changed for a noisy machine, and with the operator's tools

By someone who wrote none of it. No seed was changed. Limits and workloads were, in 6cb6ca0, and three of those changes are not as strict as what they replace.

## [The six that failed](../bugs/tests-that-failed-on-a-noisy-machine.md)

| Test | Verdict |
|---|---|
| `test_an_operator_follows_the_guide` | **Refused as it stands.** Its failure was not provoked, and the cause that is given is the qualification, before any fault. But 400 s became 900 s for every command and wait, those after a pulled cable, a dead host and a power cut too, and the whole story's limit was doubled. That 400 s exceeds every promised deadline does not make 900 s as strict. It would be as strict to give more time only to the blocks that format, and to count the 1,500 s from the end of the set-up. Read, not run. |
| `test_quick_run_fills_in_the_table` | **Refused as it stands.** The old one was wrong for `silent-path`: at 10,000 requests a second, a silence of 0.3 s leaves the machine 0.1 s. But the bound is lifted in every scenario. In `failures`, which did not fail, 4,096 requests are some 3 s of load against a grace of 5 s, so it failed if the survivors' guests waited for a takeover. Now it passes. It would be as strict to lift the bound for that one stream. That is by reading; the group that failed was run, and passes. |
| `test_migrations_and_growth_under_compound_faults` | **Not as strict.** The old one was wrong to rest on the toss of a coin. The checkers are the same, and so are the draws until the last ten seconds. But its demand for a copy also demanded that some image had got 140 writes, and a copy of a fresh image in the calm now meets it. A late delete under a writer becomes a copy too, in every history with this user. It should also demand that one image was worn out, whichever way the coin fell. One run passed, with 7 copies, of which at most 3 can have been owed. |
| `test_from_qualify_to_check` | Accepted. The limit is raised for one command, which meets no fault and has no promised time. Its assertions and every other limit are the same. Read, not run. |
| `test_vhost_fuzzer_finds_nothing` | Accepted, but narrower. Seed, runs, limits and assertions are the same, and memory is unmapped sooner, which hides no use after that. It no longer reaches the closing thread, or a connection's wait for a full closer, which `test_local_trouble.py` has. It passed in 78 s on a busy machine. |
| `test_a_seek_in_a_crowd_vouches_only_for_a_guest` | As strict. The wait is in the set-up, and keeps out a refusal that is right and is not its subject. Steps and outcomes are the same. Both cases were run. |

## Two earlier changes

| Test | Verdict |
|---|---|
| The fixture `file` of `test_kernel_memory.py` (6366beb) | As strict. It is the same wait, and a release that never comes now fails. The tests no longer race that release by chance, which none of them was about. |
| `crowd` in `test_random_sizes.py` (6fffb3b) | As strict. The default is the old chance, and the draws are the same. Only the new test gives another. |

## With `format`, the repair, `cp` and restarts

| Test | Verdict |
|---|---|
| `Reformat.SparesAVolumeThatIsMadeWhileItIsStalled` | As strict. `has_no_rival` now leaves out the looks that `new_lun` did. |
| The simulation's first format | The same as before, so its seeds stand. It does without the mark, which only the tests of `format` cover. |
| `test_a_stalled_format_spares_a_volume_with_timed_fencing`, `test_nor_is_it_if_the_slots_are_lost_too`, `test_ls_and_status_tell_of_a_lost_leaf`, `test_a_crash_with_timed_fencing_outlasts_a_damaged_first_sector`, `test_a_host_mounts_although_its_last_directory_is_now_another_hosts`, `test_cp_spares_a_file_off_the_volume_that_is_opened_just_before_the_rename` | As strict or stricter. They were expected to fail, and now must pass. |
| `test_a_wiped_volume_of_two_files_and_odd_journals_is_not_formatted` | Stricter. The volume that the old one made can now come only from an older atsfs, and stays a known issue with a test. |
| The known issue of a file whose growth was skipped, now two tests | Accepted. The old one staged a takeover by 0.2 on a volume that 0.2 cannot mount. |
| `test_a_restart_is_refused_if_the_copy_may_not_stand_in` | Accepted. Its old case now restarts, and has a test. It demands the same refusal of another volume's copy. |
| `test_no_restart_believes_a_copy_that_a_grow_has_left_ahead` | As strict: the old size, where it demanded a refusal. |
| `test_a_restart_outlasts_a_damaged_first_sector_just_after_a_peers_grow` | The same steps, but too few to close the issue: nothing is written in the new space. [If something is](../bugs/damaged-superblock-fails-a-restart.md), the restarted host cannot write there. |

The 16 cases in Python that stand for these fixes pass, and each fails with the programs of 6366beb. The new tests in C++ were only read.

No promise was weakened. Three things that worked are given up, and the documents say so: `cp --force` where there are no hard links,
`--timeout` as a bound on the whole of `status`, and the name of a sound file whose lease is damaged on a volume of 0.2.

## Since then

By the author of 6cb6ca0: the three that were refused have been changed as their verdicts ask.
