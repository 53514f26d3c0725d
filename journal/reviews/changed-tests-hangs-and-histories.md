# The tests that changed with a hang and with a history's false alarm

By someone who wrote none of it. No limit or seed was changed.

| Test | Verdict |
|---|---|
| `test_a_root_that_is_ahead_of_its_leaf_shows_no_zeros` | As strict. Another process makes the same three calls, under the same stalls, and the assertion is the same. It passed 3 runs of 3. With the fix's branch cut out of the program it read zeros in 5 of 5. The descriptor that the test still holds is read-only, so its close waits for nothing. |
| `check_progress` | Accepted. It forgives one thing more: on a full volume with migrating guests, the part of a gap that lies after the load. Those guests use sockets, whose writes wait for space as promised. A gap during the load, a request with no answer, and a host that saves nothing after its last fault are judged as before. No run in CI has both options, so each is judged as before. The three new stories fail with the old rule. As with `--exports`, the excuse goes to every host of such a run, whether or not its socket was waiting. |
| `test_a_write_just_before_a_crash_moves_a_time_that_a_peer_has_set` | Stricter. Without `peer_restarts` it has the same hosts, steps and limits. With it, it fails with programs from before the fix, though at its last wait and not at the wait for the writer to hear. Both cases passed 3 runs of 3. |
