# A read that waited for a view took more memory than it was counted for

Fixed. Found when `test_reads_that_wait_for_a_peer_hold_no_buffer` missed its bound by 0.2% on a busy machine.

**Cause.** A `View` had a whole lease record in it, and the frames of a read have room for many views. A read that waited for a view took
5.7 KB more than one that had yet to ask for it. How many of the test's 5,120 reads did so at once depended on timing.

**Fix.** A view points to its record.

**Test.** The same, unchanged. It failed only once without the fix.

**Cost.** One allocation for each read without a lease.
