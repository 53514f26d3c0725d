# A lock was refused for a host that had just been recovered

Broken: nobody is refused for a lock that nobody holds or wants. Fixed. Found by the review of c8361e0.

**How it showed.** Seed 1558003840: one false EAGAIN, 8 ms after a takeover.

**Cause.** The lock's write lost, and the newer record showed a new rival, which was judged by an old copy of its slot.

**Fix.** After a lost write that ends in a refusal, the rival's slot is read, and the request is decided again.

**Test.** `a_rival_that_has_just_been_recovered_refuses_nobody`. Without its guard the lock is refused.

**Cost.** One more read for a request that loses a race.

**Attacks.** Read, and not attacked on real processes. Its seed is red at c8361e0 and green now, and the scenario is red without its guard.
