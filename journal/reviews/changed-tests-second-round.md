# The tests that changed with the fixes of fixes

By someone who wrote none of it. No seed was changed. "Run" means on the new programs; the unit tests and the models were only read.

| Test | Verdict |
|---|---|
| `a_port_that_answers_no_login_after_a_power_cut_is_soon_given_up` | Stricter: two resets again, not three. Seeds 23, 117 and 217, which had more, pass. |
| `test_open_files_wait_for_a_daemon_for_half_a_minute`, now a known issue | Accepted. Its steps and its 30 s are the same. The fix that it tested broke the promise of 20 s and was taken back, and the README lists the bug. |
| The mutations `cleared_commands_count_as_a_reset` and `reset_hides_no_failure`, now with 4 and 40 seeds | Accepted. The count only looks further for the failure without the guard, and both fail at seed 2. With its guard the second passes all 40. |
| `a_reader_that_got_its_lease_during_an_unmount_carries_on` | Stricter. The old case is kept, and one is added. It passes 20 seeds, and its mutation fails. |
| The mutations `lock_begins_a_turn` and `view_from_before_a_lock_is_not_kept`, removed | Accepted: their code is gone. Both scenarios remain and pass 10 seeds, and both fail without `reader_does_not_lag`, which is the old `writable_handle_does_not_lag` for every reader. |
| `test_growth_never_shows_zeros_or_an_early_end`, without its case for `cached_page_is_as_new_as_the_size` | **Weaker.** The check of the system is the same. But the second read that this guard stood for is still in `read_into_cache`, and no mutation shows any more that a test needs it. Only read. |
| `test_without_its_guard_the_end_is_wrong[truncate]` | As strict. No view is old now, so the mutation gets a test in which the truncate overtakes the read. That passes, and the old test remains. The mutation was not run. |
| `test_a_host_whose_clock_stood_still_does_not_answer_from_memory` | The same steps and check, moved into a class. Run. |
| `test_many_users_who_keep_reading_leave_a_thread_for_the_next`, `test_a_message_for_one_ring_leaves_the_others_on_their_worker` | New, but their limits were raised in the next commit, from 50 to 250 threads and from 640 to 1,024 sleeps. Both still tell the bug: without the fixes they count 500 and 2,496. With them they pass. |
| `test_a_socket_can_be_made_on_a_mount_that_only_a_container_sees` | It replaces a draft with a mount namespace, and takes the same branch by `/proc/PID/cwd`. It fails without the fix. No test goes through `/proc/PID/root`. |
| `slow_punch`, `punch_slowly`, `hang_logins_at` | Helpers that gained an argument or lent out a part. Their old callers get what they got. |
| `test_host_fails_during_a_handoff` | Stricter than it was: the operator's step can run in 5 of the 24 cases with a kill, not in all, and never for a socket. It is still weaker than before stale guests were refused, which is a recorded cost. Four cases were run. |
| `Qualify.TwoAtOncePutTheDataBackAndBlameNoArray` | As strict for its two old stalls, where one run must still succeed. In the five new ones both may fail, but then a third must succeed, and the data must be back in all. A successor now turns any failed check into an error, so for it "blames no array" holds by construction. |
| `spec/names.pml` | It follows the code's waits in `rmdir` and `create`. No assertion changed. |

One statement is narrower: that a first write is one round trip now holds only within a file's size. The code has been so since
a size follows its data, and that is a cost of that fix. The keeper's 20 s are as they were promised.
One statement says more than holds: that a guest which [outlives a forced unexport](../bugs/host-never-struck-off.md) counts as stopped.
