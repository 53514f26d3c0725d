# A write got ENOSPC although destroyed regions had free blocks

A false refusal (P7). Fixed.

**Found by.** Seed 1000700574 of 7c43aa16, by way of [the campaign of 0.4](../reviews/seeds-of-0.4.md).

**How it showed.** The last check found a wiped page of region records. With that check put off, the volume took 34 blocks and was "full". After the patrol had mended the page, ten minutes later, it took 99.

**Cause.** A mender zeroed an unreadable page, and died before it had rebuilt it. The search for space reported only records that could not be read. It skipped those that held zeros or noise, and counted them as full.
No host had a claim there, so nothing else met the damage. On a real volume the page hides eight regions, so the rest must be full for this to show.

**Fix.** A search that is about to refuse reports a damaged record, and waits while that is being mended. If the mending fails or is off, the write gets `ENOSPC` as before.

**Test.** `a_write_waits_for_the_free_blocks_of_destroyed_regions`, which breaks P7 for each kind of damage without the guard `no_space_waits_for_mending`. It was not shown on real processes.
