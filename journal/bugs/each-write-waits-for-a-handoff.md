# Each write waits for a handoff by itself

A delay. Open. Found by seed 34042266, in a campaign of new seeds.

**How it showed.** The simulation's check of P5 found a request still waiting after three minutes. A host had been named as successor, and the writer never let go.
Three writes there were each refused, rightly, but 63 s apart. It was not run on real processes.

**Cause.** By the run's story: a named successor waits about a minute for the release, and the writes of one image make their claims in turn.

**Fix.** None was tried. A refusal could be passed to every write that was already waiting, but one that came just before it would then not get its minute.

**Test.** `test_writes_that_wait_for_a_handoff_are_refused_together`, which is expected to fail. It is that seed, so a change of the core's timing can make it miss.
