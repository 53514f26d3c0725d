# A `utimes` that a restart had cut off did not tell the writer

Broken: that backups get no wrong answer. Fixed. Found by a tester of [that fix](write-hides-under-a-set-time.md).

**How it showed.** A daemon was killed after the commit of a `utimes`, and the next answered at once. The file's writer, on another host, overwrote it and died within a second. The time stayed as it was set.

**Cause.** The next daemon found the change done, and skipped what follows its commit: the notice to the writer.

**Fix.** It tells the writer before it answers.

**Test.** `test_a_write_just_before_a_crash_moves_a_time_that_a_peer_has_set`, with a peer that restarts. Without the fix it fails at its last wait, "a time that rsync would notice".

**Cost.** That answer takes up to 3 s longer.

**Attacks.** The change was only read, and nothing was found.

**Since then** such a `utimes` [is refused](write-hides-under-a-set-time.md), and this fix and its test are gone.
