# A woken spare path took a peer's preemption for its own

An independent reading gave the lead, and a unit test showed the path registering again. We know of no write that this let in, since a recoverer goes on until no key is left.

**Cause.** Giving a key back raised the count of preemptions in doubt, and nothing lowered it.

**Fix.** The array's answer lowers it, unless the path has come back meanwhile.

**Test.** `KeyBudget.ASpareThatHasWokenKnowsAPeersPreemptionFromItsOwn`.

**Cost.** None is known, and none was measured.
