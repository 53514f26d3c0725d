# Frees gave up at a damaged region (D136)

Seeds that destroy pages found it.

**Cause.** The tidier dropped a file at the second damage, and left it to the routine sweep.

**Fix.** If the damage is in a region, it tries again within 16 heartbeats.

**Cost.** Those tries, for as long as the region stays damaged.

**Test.** `blocks_come_back_soon_after_the_late_mending_of_their_region`.
