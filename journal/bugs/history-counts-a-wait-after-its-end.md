# A history on a full volume blames a host for a wait after the load has ended

A false alarm of the histories. Mended. Found by the check of the promises, with seed 92005 and both `--fill` and `--exports`.

**How it showed.** "h3 saved nothing" for 124 s, all of them after the end of the load.

**Cause.** A socket's write waits for space, as promised, until the inspector deletes the filler. Its save then ended a gap in which nothing had been asked.

**Fix.** On a full volume with sockets a gap ends with the load, at the latest. A request that is never answered is still a violation.

**Test.** That run. CI has none with both options.

**Cost.** None.

**Attacks.** As first written it forgave every run on a full volume. It now takes `--exports` too, as
[a review](../reviews/changed-tests-appends-and-locks.md) asked. No run in CI has both.
