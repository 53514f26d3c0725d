# `stat` gave an old size while a file's writer was stalled

Broken: P10. Fixed. Found by the review of c8361e0.

**How it showed.** A host fsynced 8 KiB and stalled. Four seconds later a peer's `stat` said 4 KiB, so tar or rsync would
have copied too little.

**Cause.** Until the next checkpoint the size is only in the writer's journal. We read that only for a file that was open
here.

**Fix.** Every `stat` reads it.

**Test.** `test_stat_shows_what_a_stalled_writer_has_fsynced`, in `tests/filesystem/test_several_inodes.py`, gets the old
size without the fix.

**Cost.** A `stat` of a file that another host is writing takes four more reads as a rule, of that host's slot and its
journal. It waits for nobody, but fails if the array cannot read them.

**Attacks.** A peer's `stat` gave each of 36 sizes at once after its fsync, and a descriptor that was opened next could write
once the writer had gone. Beside a busy writer a `stat` took 5 ms, and 3 ms before the fix.
