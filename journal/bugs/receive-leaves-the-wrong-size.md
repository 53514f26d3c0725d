# A `receive` that was cut off left one content with the other's size

**Found by.** An independent test of backups.

**How it showed.** The image had zeros at its end, and refused incremental streams.

**Cause.** The size is in the root page and the content is chosen by the table, so a commit was two writes.

**Fix.** The table first gets the snapshot as *pending*, which counts only if the root has its size. Whoever reads a table has read the root already. So the write of the root commits both, and a third write makes the table plain.
The size gets no journal record, because a peer would find that before the root. For the same reason a peer ignores a recorded size that the root reflects already.
A repeated order that finds its commit has nothing left to do, so it no longer fails because its snapshot is gone and the image is in use. If the table may have forgotten the order, a refusal says that the image may have been replaced.

**Cost.** Up to three more writes of a page for each `receive`. It needs the feature `dated_sizes`.

**Test.** `tests/simulation/scenarios/receiving.cc`, and `test_a_host_that_dies_as_a_receive_grows_an_image_leaves_no_zeros`.
