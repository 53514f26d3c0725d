# A write that fails for space has made its first part

Broken: that an append lands or fails. Open. Found by the tester of clients and connectors.

**How it showed.** On a full volume an append across the border of a MiB returned ENOSPC, and not a short count. It was
repeated, and the file had its first part twice. That is the write at which any appender meets a full volume.

**Cause.** `Content::write` (src/map/content.cc) writes the pieces that fit, which grow the file, and returns only the
starved piece's error. `write_checked` (src/fuse/changes.cc) passes that on.

**Fix.** None yet. Suggested: get every block of a growing write before any piece is written. Or answer a short count, but
beware that the kernel undoes a short asynchronous growing write by a truncate.

**Test.** `test_an_append_that_fails_leaves_nothing`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
