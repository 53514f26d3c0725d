# A reader believed a slot that was not durable

Broken: P5, and by reading P2. Fixed. Found by the review of c8361e0.

**How it showed.** On a LUN with a cache and no FUA, a host read a peer's image between that peer's heartbeat and its flush. Power failed for the array and the peer, which was then never taken over.

**Cause.** The reader put the slot into the registry, which never goes back. Only the control lane flushes what it reads. A `recovered` could have been believed and lost in the same way.

**Fix.** The reader keeps its copy to itself. The sweeper, and a recoverer under timed fencing, did the same, and now have the registry read the slot again.

**Test.** `a_reader_does_not_believe_a_slot_that_goes_back`. Without the guard `only_durable_slots_are_believed` the host is never recovered.

**Cost.** One more read for each sweep and each timed takeover. A reader may read an ended writer's slot again until the next heartbeat.

**Attacks.** The first case is gone on real processes, and the scenario is red at c8361e0. Reading found no way for the reader's own copy to hide a record.
