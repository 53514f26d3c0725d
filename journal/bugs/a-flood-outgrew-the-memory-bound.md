# A flood in a stall outgrew the memory bound

**Found by** a test that failed now and then, and traced by an independent study of such tests.

**How it showed.** 125 images with a snapshot had 128 writes of 1 KiB in flight each, while the array stalled. The daemon took 465 MiB, where P12 allowed 352.
With whole pages and no snapshot it took 192 of 186, but only if the backlog was full before any lease was won.

**Cause.** The mount counted 6 KiB of heap for any request, and let all of them go down to the device's queue. There a plain write has 8.4 KiB of frames,
and one that must be merged into two pages of a snapshot has some 30.

**What failed.** Counting 8 KiB alone still gave 394 MiB.

**Fix.** `Content` gives turns to whole requests, as it does to commands. A host has about a thousand, and an image from 8 to 64, whatever the others do.
The rest wait with their range lock and no buffer. A write gives its turn back before it waits for free space. One that waits for its turn takes 7 KiB, and the mount counts 8.

**Cost.** At most 64 reads and 64 writes of one image are under way on the core. That was the bound on its commands already, but a write that waits for its journal record now counts too. [The rates](../cost-of-bounded-requests.md) hardly moved.

**Tests.** `test_small_writes_over_snapshots_wait_out_a_stall_without_their_buffers`, and `test_guests_wait_out_a_stall_with_no_error`, which now forces the bad order. Both fail without the fix.
