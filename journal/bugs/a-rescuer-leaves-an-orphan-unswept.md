# A rescuer left with an orphan's lease, and nobody swept

A delay (P5). Fixed.

**Found by.** Seed 93432242 of 74c6d2d4, in [a campaign of new seeds](../reviews/seeds-of-0.4.md).

**How it showed.** "1 orphans and 0 blocks were never freed". The file had no name, and its lease named a rescue slot that had been left in order.

**Cause.** Every host slot was in use, so a restarting daemon worked from a rescue slot and kept its predecessor's slot. It died with both. A peer evicted the kept slot,
while a third daemon took over the rescue slot, and with it the leases of the open files. That daemon had no kept slot to pass them to, so they lapsed when it left its own rescue slot.
The peer had swept by then, and had skipped the file because its holder was alive. Only the routine sweep, every ten minutes, would have freed it.

**Fix.** A rescuer that has inherited files and no next life asks for a sweep as it leaves. One that dies already did.

**Test.** `an_orphan_is_freed_if_a_peer_takes_the_slot_that_its_rescuer_needs`, which breaks P5 without the guard `leaving_rescuer_asks_for_a_sweep`. So does the seed.
The first version of that scenario passed without the fix: a fault meant for the second daemon outlived it, and delayed the third.
