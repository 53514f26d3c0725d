# Two `atsfs upgrade` at once undid a confirmed deadline

A change was lost. Fixed. Found by a tester.

**How it showed.** `--stale-window` put back the grace that it had first read, over a `--grace` that was confirmed
meanwhile.

**Cause.** It worked out both deadlines once, and tried again with those after a lost compare-and-write. It wrote them
to the copy likewise.

**Fix.** They are worked out for each try. The copy is written from the original, which is read again afterwards.

**Test.** `test_two_changes_at_once_keep_each_other`. Without the fix the superblock, or its copy, has the old grace.

**Cost.** One more read.

**Attacks.** In 15 pairs at once both changes were kept, in the superblock and in its copy.
