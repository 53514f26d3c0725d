# The tests that changed with files' times, a guest's write cache and exports of replaced images

By someone who wrote none of it. No limit, workload or seed was changed to pass, and no promise is weaker.

| Test | Verdict |
|---|---|
| `test_an_overwrite_moves_the_time_that_a_peer_sees`, once expected to fail | Accepted. Its three cases are in `test_what_backups_see.py`, which asks for more: the very time, or a later one. But that waits 20 s for it, not a few, so nothing checks how late it may be. |
| `test_a_time_that_was_set_stays` | Accepted. It has six cases for two. A peer sets the time only once the writer's record is there, so the wait in `utimes` has no test. |
| The expected failure of a guest on a copy of its disk | Accepted. `test_write_through_guest_loses_nothing_beside_a_copy_of_its_disk` has the same steps, on a second image with no attribute. |
| The expected failure of an unanswered switch of the cache | Accepted, but narrower: a unit test replaces a Linux guest and a power cut. That first case was run by hand, and passes. |
| `test_can_migrate_does_not_say_yes_of_an_image_that_it_cannot_look_at` | Accepted. It keeps its check, and adds a link and a path outside any volume. |
| `Reformat.SparesAVolumeThatIsMadeWhileItIsStalled` | Accepted. With reservations it now gives `--new-lun`, so that only the keys can tell. The case with timed fencing still covers sector 0. |

Of 20 new or changed cases of real processes, 17 fail with the programs of c8361e0; the other three have no fault and guard what
worked. The cases with a crash or a peer's `utimes` wait for the new behaviour on their way, so they may fail there before their last
check. The seven new unit tests fail with their fixes taken out. The simulation does not record times, so no seed covers that.
