# The LUN was reset for a victim that was already drained

Broken: the simulation's P9. Fixed. Found by the review of c8361e0.

**How it showed.** Seeds 1557101514 and 58004651: a second drainer was held up, and then found the keys gone. Seed 8003148: a reset waited 7.6 s behind the same host's last one.

**Cause.** Whether a reset was needed was decided from the keys alone, and before any wait.

**Fix.** Just before a takeover's reset is sent, after any wait for another, the victim's slot is read again. If it says `drained`, none is sent. A race of one round trip remains.

**Test.** `a_victim_that_another_has_drained_costs_no_reset`, which counts a reset without its guard, and `Resets.OneThatHasWaitedForAnotherIsAskedAboutAgain`.

**Cost.** One more read before each such reset.

**Attacks.** Read for a way to call a victim drained with no reset by anybody, and none was found. Not attacked on real processes. The three seeds are red at c8361e0 and green now.
