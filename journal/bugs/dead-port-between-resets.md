# A host did not give up a dead port between others' resets

Broken: P9. Fixed. Found while the fix for a stalled format shifted the simulation's timing.

**How it showed.** The scenario `a_dead_port_is_given_up_between_the_resets_of_others` was red in seed 36, as at c8361e0.

**Cause.** With silent aborts a host learns of a reset a second late, and so is last in the queue of logins. Retries at the dead port and the hosts' own resets
made that queue so long that its session came up just as the next reset came, each time.

**Fix.** That of [the queue of logins](queue-of-logins.md). 150 seeds are green. Resets that come faster than a host can log in would still starve it.

**Test.** `test_a_dead_port_is_given_up_between_the_resets_of_others_in_every_seed`, which was expected to fail.

**Cost.** See there.

**Attacks.** 400 seeds are green. It was not tried on real processes.
