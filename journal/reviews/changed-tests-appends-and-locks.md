# The tests that changed with appends and QEMU's other bytes

By someone who wrote none of it. No limit, timing or seed was changed. One check became weaker than it had to.

| Test | Verdict |
|---|---|
| `check_progress`, in `tests/history/checks/progress.py` | The old one was wrong for a full volume with guests on sockets, whose writes may wait for space until the inspector makes some. The run that showed it now passes. **But as first changed it is not as strict.** It forgives every run with `fill`, and those in CI have no such guest. Their loads last 45 s at most and the limit is 65 s at least, so no gap can be reported there any more. With the condition `settings.fill and settings.exports` it is accepted. |
| `test_qemus_locks_stay_out_of_the_record`, now `test_a_guests_locks_stay_out_of_the_record` | Accepted. The old one demanded the bug, for a program that is no guest. The new one makes the same calls from a guest's executable. It compares the record after the close too, and the record's version would show any write. Run. |
| `test_a_shared_lock_of_byte_100_keeps_out_a_peers_exclusive_lock`, a known issue | Accepted. Its case is now an ordinary test, for eight bytes and both orders. What is left is a known issue with a real QEMU, which fails as expected. |
| `Requests.submit`, in `tests/filesystem/floods.py` | A new argument, whose default changes nothing. |
| `tests/tree/saved_layouts.txt` | It follows the new field of a lock. |

The documents promise no less of exclusion. A shared lock of those bytes can now meet the record's limits, which is recorded as [a cost](../bugs/shared-byte-meets-no-lock.md).

The new tests on real processes pass. Each was also run with the programs from before these fixes:

| Test | Before the fixes |
|---|---|
| `test_held_appends_do_not_land_on_each_other` | One of its four cases fails. |
| `test_a_restart_does_not_refuse_a_write_that_may_have_begun`, `test_no_piece_of_an_asynchronous_write_overtakes_one_that_waits`, `test_an_append_is_not_refused_once_its_size_is_committed`, `test_a_root_that_is_ahead_of_its_leaf_shows_no_zeros`, and both new tests of locks | Every case fails. |
| `test_nor_do_many` | It fails in two runs of three. A limit below its 90 s would be surer: with the fix the whole test takes 7 s. |
| `test_a_truncate_between_the_pieces_of_a_write_leaves_no_gap` | It passes, so it shows no old bug. It guards the new wait. |

The new unit test of admitted writes was only read.
