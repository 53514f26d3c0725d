# A guest is refused if its source was saved and went on after `--from`

**Found by.** A test of tickets. It is known issue D37.

**How it shows.** The restore of a second save is refused.

**Cause.** The word names the ticket that the source had before it went on.

**Why no fix is possible.** A restore of the first save makes the same calls on the same files after the same word, and that guest is stale. The daemon never sees the stream, so it must give both one answer.

**Cost.** None.

**Test.** `test_a_guest_arrives_although_it_was_saved_and_went_on_after_it_was_named` is expected to fail.
