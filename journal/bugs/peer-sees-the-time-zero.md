# A peer saw a new file as last changed in 1970

Broken: no wrong answer. Fixed. Found while a test of [another bug](../../README.md#known-issues) was widened.

**How it showed.** A new file was written and given a time, and was still open. For up to a second another host showed the time 0.

**Cause.** A set time holds while the root page's time is the one beside it in the inode. The root page had not been written yet, and
its blank time passed for a later write.

**Fix.** A blank root page knows of no write.

**Test.** `test_a_peer_sees_the_time_that_a_new_file_was_given` in `tests/filesystem/test_what_backups_see.py`. Without the fix it sees 0.

**Cost.** None.

**Attacks.** 120 new files were written, and some then given a mode, a time or a further write. A peer saw no time of 0, and the right
one after each close. Before the fix it saw a wrong one in 59.
