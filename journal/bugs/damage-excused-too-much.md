# The simulation let damage excuse too much

**Found by.** [A second reading of the tests](../reviews/changed-tests-of-bad-sectors.md).

**How it showed.** It could not: these were checks that were not made.

| Excuse | Before | Now |
|---|---|---|
| A slow request | Any, for two graces after nearly any damage, and seven in scenarios | One that overlaps the damage, if that is its image's lease, a region and it may need space, or its host's slot and unreadable |
| A refusal that blames a silent host | The same | While that host's slot is damaged |
| A reset of the LUN | Any number by any host, while slots were damaged and for a grace after | One by the host that mends them, and one more for each fault or death meanwhile |
| A refused resume after destroyed slots | Unless a peer had been there for two heartbeats since the owner joined | Unless the owner lives on, or a peer to which the array has shown it in the table of slots |

**Fix.** `tests/simulation/damage_excuses.h` has the first three. Damage still switches off the checks that any fault does, such as that of a reader's lag.

**What turned red.** In seed 1070000153 a mender's reset for an eviction used up the excuse of its mending. A reset does not say what it is for, so those beside a takeover are now counted apart, which allows one more then. In seed 70001320 a peer had read the slot alone, to follow its host's journal, and such a read leaves no copy. That is within a heartbeat of the join, and D65 now says so. Seed 70002979 was [red before too](a-cut-replay-with-no-lease-never-ended.md).

**Test.** The seeds with bad sectors, and the scenarios of the mending.
