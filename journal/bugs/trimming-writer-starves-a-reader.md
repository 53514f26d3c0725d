# A writer that keeps trimming starves a slow reader on another host

Broken: a reader does not wait for the writer. Open. Found by a tester.

**How it showed.** The writer trimmed five times a second, and the reader's commands took 30 ms longer. A read of bytes that never changed got `EIO` after 28 s.

**Cause.** `reuse_count` is one number for the file, so each raise voids every answer whose load, read and check it falls between.

**Fix.** None, and none was tried. To compare the block's address before and after is not enough, since a block can be freed, used by another file, and come
back to the same place. The lease would have to say which range each raise was for, which changes the format and the rule that keeps P6.

**Test.** `test_a_slow_reader_is_not_starved_by_a_peer_that_keeps_trimming`, expected to fail.

**Cost.** None.

**Attacks.** None, since nothing has changed.
