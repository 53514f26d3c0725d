# A takeover dropped the records of a file whose lease was damaged

Broken: P1, and that a file which may have lost data never keeps its name. Fixed. Found by the review of c8361e0.

**How it showed.** A running guest's lease was destroyed, and then its host died. After the takeover and a repair, 40 of 40 fsynced writes read as zeros, on a volume that was called consistent.

**Cause.** The replay skipped that file, and a repair reads no journal of a slot that says `recovered`.

**Fix.** At first the takeover [failed](misread-in-takeover.md), and left the journal to a repair. Now it [applies the records without the lease](one-damaged-record-ends-every-guest.md).

**Test.** `DamagedTakeover.GoesOnAndKeepsTheData`. If the replay skips that file, the data is gone.

**Cost.** Availability. If a map is destroyed, and a host dies or restarts with changes for it in its journal, all of that host's images wait for a repair,
for which every host must unmount.

**Attacks.** After a dead host's lease, region or root was destroyed, a repair kept all 40 fsynced writes each time. But the first fix was a new bug: with one damaged lease or region, an orderly
restart never ends, and the guests of sound images lose their files. At c8361e0 they go on at once. If the host dies, a peer's write to a sound image gets EBUSY after 72 s.
