# One flapping path stopped all I/O

Broken: P8. Fixed where the array has FUA; without, the read of the slots can still starve, which is a known issue. Found by the review of c8361e0.

**How it showed.** With slow flushes, an fsync never returned while the second path kept dropping.

**Cause.** Each loss of a session had all unflushed writes sent again, and voided the flush that was under way.

**Fix.** Every change is [written through](../write-through.md). One without FUA is read back after a disturbance, and not sent again, so it ends however often a path drops.

**Test.** `test_a_flapping_path_does_not_stop_a_good_one`, which hung before, and `Cache.APathThatFlapsHoldsUpNoChange`, which fails without `change_in_doubt_is_read_back`.

**Cost.** See [writing through](../write-through.md#cost).

**Attacks.** The first script passes both ways, with waits of 4 s and 2 s at most. With both of its faults at once, a punch waited up to 47 s, even on a protected cache, where it did not wait before: a failure in the transport counts as a failed write-out, so the zeroing is sent again and not read back.
Drops during a reservation of 8 GiB had 576 MiB read back.
