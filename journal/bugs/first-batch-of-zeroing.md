# The first write after a mount waited for a whole region to be zeroed

Broken: the simulation's P9. Fixed. Found by the review of c8361e0.

**How it showed.** Seed 10007101864. With no fault, a first write took 2.4 s.

**Cause.** On an array whose zeroing unmaps, the first batch was the largest, and shrank only once it had ended.

**Fix.** Batches begin at the smallest, and double while the array is quick.

**Test.** `Throttle.BeginsWithASmallBatch`, which finds a whole region without the fix.

**Cost.** The first region after a mount takes several batches instead of one. Not measured.

**Attacks.** Its seed is red at c8361e0 and green now. No speed was measured.
