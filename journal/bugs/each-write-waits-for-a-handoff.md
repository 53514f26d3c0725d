# Each write waits for a handoff by itself

A delay. Fixed. Found by seed 34042266, in a campaign of new seeds.

**How it showed.** The simulation's check of P5 found a request still waiting after three minutes. A host had been named as successor, and the writer never let go.
Three writes there were each refused, rightly, but 63 s apart. It was not run on real processes.

**Cause.** A named successor waits about a minute for the release. The writes of one image make their claims in turn, and each began to count only when its turn came.

**Fix.** A request counts from its coming. One whose time has passed in the line still makes one attempt. To pass a refusal on to all that wait would have cost a late write its minute.

**Cost.** None.

**Test.** The scenario `writes_that_wait_for_a_handoff_are_refused_together` breaks P5 without the fix. It replaces that seed, which had stopped showing the bug.
