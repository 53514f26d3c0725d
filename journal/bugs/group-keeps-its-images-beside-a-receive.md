# A group's snapshot kept all its images while it waited for a `receive`

Fixed, but for a short gap. An independent test of the [new `receive`](../receiving.md) found it.

**How it showed.** `snapshot create -r` met a directory in which one image was being received. Another host's write to an idle image there hung for 75 s, as long as the test could hold the `receive` up.

**Cause.** A group takes the leases of all its files, and then each table's turn. A draft has its turn until the whole stream is applied.

**Fix.** A group that meets a draft gives its leases back and tries again. One that comes during the few writes with which a draft begins can still wait as before. That is known only from reading.

**Test.** `test_a_group_that_waits_for_a_receive_keeps_no_other_image`.

**Cost.** Beside a long `receive`, the group's snapshot fails when its patience ends.
