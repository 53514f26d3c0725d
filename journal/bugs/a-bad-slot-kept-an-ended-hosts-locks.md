# A destroyed slot kept an ended host's locks (W17)

Seed 71230535 found it. A lock was refused that nobody held.

**Cause.** The rival's slot was read again before a refusal, but if it was damaged the old copy counted.

**Fix.** `Registry::refresh` waits for the mending, for locks, leases and names alike. Such a request can take a grace longer. The count of used space is also corrected when a sweeper has written the slot first.

**Test.** `a_destroyed_slot_keeps_no_lock_of_an_ended_host`. Seed 72401624 showed the count.

**Cost.** That wait of up to a grace.
