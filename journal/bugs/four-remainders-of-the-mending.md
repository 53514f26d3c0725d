# Four remainders of the mending

Delays and refusals that [a review](../reviews/breaking-the-mending.md) had left. Three are fixed, and the fourth is rarer.

| How it showed | Cause | Fix | Test, which is red without it |
|---|---|---|---|
| Seed 270000438: all requests wait for ever | Zeros heal an unreadable slot, a new path may write only once the slot names it, and the slot cannot be written before it is healed. | Zeros over the host's own page of slots may take any path that has a key. Late ones are damage that is mended again. | `an_unreadable_slot_is_healed_through_a_new_path` |
| Seed 1099000025: `evict` gives the array's error | It outwaited damaged slots once, and they were destroyed twice. | It outwaits them up to seven times. | The seed |
| D83: 205 s to mend a page of regions | A release waited for the mending, the checkpoint for the release, and the mending for the checkpoint. | A release waits for no mending. The region is then a claim in doubt, in case the mender writes the host's name back. | `regions_that_change_hands_are_mended_at_once` |
| D85: a passing fault costs saved guests their tickets | A page of leases was zeroed once it had been unreadable for two heartbeats. | It gets a grace. | `leases_that_are_unreadable_for_less_than_a_grace_are_kept` |

**Cost.** Requests that need an unreadable page of leases wait 15 s for it, where they waited 2 s.

**What is left of D85.** Any wait can be too short. A host's copy of a lease that it does not hold cannot stand in, since nothing shows that it is
the latest, and an old ticket would let a stale guest write.
