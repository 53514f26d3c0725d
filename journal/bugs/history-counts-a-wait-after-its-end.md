# A history on a full volume blames a host for a wait after the load has ended

A false alarm of the histories. Mended. Found by the check of the promises, with seed 92005 and both `--fill` and `--exports`.

**How it showed.** "h3 saved nothing" for 124 s, all of them after the end of the load.

**Cause.** A socket's write waits for space, as promised, until the inspector deletes the filler. Its save then ended a gap in which nothing had been asked.

**Fix.** On a full volume with sockets a gap ends with the load, at the latest. A request that is never answered is still a violation.

It showed again with `--hosts 6 --seed 2 --seconds 45 --fault-gap 2.5 --fill 0.995 --region-size 16M --migrating-guests 2 --file-exports 1`, since migrating guests have sockets too. They now count.

**Test.** Those runs, which CI does not make. In `tests/history/checks/test_promises.py`, `wait_after_the_load_needs_a_socket` and the two stories after it raise the false alarm without the fix, and show that nothing more is forgiven.

**Cost.** None.

**Attacks.** As first written it forgave every run on a full volume. It now takes `--exports` too, as
[a review](../reviews/changed-tests.md#the-tests-that-changed-with-appends-and-qemus-other-bytes) asked. No run in CI has both.
