# A repeated `receive` cut the image that it had received

Fixed. An independent test of the [new `receive`](../receiving.md) found it.

**How it showed.** The daemon died just after it had committed a stream that grew the image. The new snapshot was deleted before the command repeated itself.
The repetition cut the new content to the old size, and failed with "it has changed since the stream's base". The image was neither old nor new. Without the deletion it passed.

**Cause.** Only the snapshot's row showed a commit. Without the row, the new size was taken for a growth that had been cut off, and was undone unseen.

**Fix.** A repetition looks among the table's past requests too. Where the table has forgotten, or the volume is not upgraded, it cuts only zeros, and otherwise fails as in doubt.
So there, an image whose new part is all zeros can still lose those zeros.

**Test.** `test_a_repeated_receive_whose_snapshot_was_deleted_keeps_the_image_whole`. All three cases fail without the fix.

**Cost.** None.
