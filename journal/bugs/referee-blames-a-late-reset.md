# The referee blamed a reset whose victim had just been drained

A false alarm of the simulation. Fixed. Found by seed 866, before a later fix shifted that seed.

**How it showed.** "reset the LUN with no cause", which would break P9.

**Cause.** A host reads its victim's slot, lets its own commands end for up to 200 ms, and then resets the LUN. Another host can drain the victim in between.
No order of those steps avoids that, since a read cannot be part of a reset. The run of seed 866 was not kept, so this is the race that we could make, with the same report.

**Fix.** The referee counts such a reset against the victim's allowance, if the sender had read that slot, and no other with it, while it was not yet drained and at most 300 ms before.

**Test.** `a_victim_may_be_drained_between_a_look_and_a_reset`, which the old referee calls broken. The mutations of P9 still break it.

**Cost.** None.

**Attacks.** The old referee does call the scenario broken, and all 18 mutations of P9 still break it. The 300 ms cover the resetter's 200 pauses of 1 ms.
See [the review](../reviews/changed-tests.md#the-tests-that-changed-with-durable-claims-recorded-releases-and-the-kept-slot).
