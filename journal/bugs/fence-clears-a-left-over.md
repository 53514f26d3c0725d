# A fence cleared a left-over target

Broken: that a guest whose memory is older than its disk never writes to it. Fixed but for a mount that ends first. Found by a tester of [that fix](second-migration-clears-a-stale-guest.md).

**How it showed.** The host of a listed left-over target was fenced and rejoined, or was stopped and started. That target was then migrated on, and overwrote what its source had flushed.

**Cause.** It was listed anew as a stopped guest, by the hold that it knew of. Its source had written on in that very hold, so it did not look stale.

**Fix.** An entry for a left-over QEMU gives way to a stopped guest with no lease only as one with no tenure, which is stale whatever follows. To keep the entry as it was would have let it be migrated over a later holder. A target that a fence has stopped is still judged once a second, and is listed in the same way.

What remains: a target whose mount ends before it is listed, since its record does not say which cancellations it knew of. By reading, also one on a host that loses the image's writer too, whose own migration must work.

**Test.** `test_a_left_over_target_stays_refused_when_its_host_comes_back`, in which a target starts without the fix, and `test_and_is_refused_if_the_fence_came_first`. `test_nor_is_a_target_whose_host_was_stopped_before_its_source_went_on` is expected to fail.

**Cost.** Until that QEMU ends, the image's holder cannot migrate either, as beside any stale guest.

**Attacks.** The first cases pass. A guest that had arrived and not written is still resumed and migrated after a fence, running or paused, with locks and without.
One thing got worse: with no locks, a target that was still waiting when its host was fenced is listed too, and keeps the holder from migrating, although it has no guest's memory. See [the review](../reviews/changed-tests.md#the-tests-that-changed-with-left-over-qemus-again-and-with-a-journals-start).
