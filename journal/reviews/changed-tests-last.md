# The tests that changed last

By someone who wrote none of it. No limit, timing or seed was changed. One workload was, in `test_resume.py`.

| Test | Verdict |
|---|---|
| `a_recoverer_that_cannot_flush_yields_only_after_its_writes` | Stricter. The old check of P2 could not fail: it was armed by a third write, and the test demanded two. It passes 10 seeds, breaks P2 at seed 1 without `resend_waits_for_old_copy`, and still breaks P5 without `given_up_flush_is_no_progress`. The first of these is not in `mutations.toml`. By reading, the new wait would skip the test's own deadline if the first recoverer finished the job itself, but late. |
| `test_restarts_need_no_system_v_memory` | Stricter: the old case, and one without `keeper_holds_the_witness`. Run. |
| `test_an_older_copy_is_refused_with_either_witness_or_none` | Stricter: both old cases, and one with no witness. Its mutation moved to the test above, since a copy is now refused without that guard too. Run. |
| `test_with_no_keeper_the_spare_vouches_for_the_run_directory`, and `test_a_stop_and_a_start_need_no_system_v_memory`, now a known issue | Accepted. The cases with no spare demanded what [lost data](../bugs/old-directory-hides-a-rollback.md). The README lists the cost. The known issue keeps the stop, and not the kill. The first was run. |
| `test_a_write_that_was_never_answered_is_kept` | As strict. The old one waited for a flush that a worker no longer sends. It now holds that flush with `--workers=0`, and the write itself with workers. The checks are the same. All four cases were run. |
| `test_a_guest_whose_flush_failed_is_resumed_with_its_writes` | Accepted, but narrower: it runs with `--workers=0`, since its fault cannot reach a worker's guest. The steps and checks are the same. It no longer covers the shipped setting, where a flush that follows a write on the core can still fail, by reading. Both cases were run. |
| `Qualify.OnlyReadsALunThatIsInUse` | Stricter. With the guard it demands the same verdict, and also no compare-and-write. Without it the test must now see a write, where another verdict was enough. The old one threw if that run ended with an error. Run. |

The other tests of these commits are new. The three scenarios pass 5 seeds or more, and each fails at seed 1 without its guard.

## Attacks

- **A forced unexport.** A file export's guest stayed out after a restart (with locks or without), a kill, a stop and a start, and with a second disk on a socket: the run directory lists it.
  **A socket's guest did not.** After a restart it was migrated and served, 5 times in 5, and a Linux guest wrote over a peer's fsynced block. Without the restart it was refused.
- **An adoption's raise.** A truncate was cut off before its raise, by a kill or by an error, and the next daemon adopted the lease. A peer's stalled read had no zeros, in one run of each. By reading, the raise follows the replay, as it must.
  Not run: a map that is loaded again within one tenure, after a failed raise, would now scrub with none.
- **The heartbeat, the failing port and the witness** were read, and nothing was found. Only the witness was run on real processes, by its own tests.
