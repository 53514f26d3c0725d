# An append to a file export left a gap after a peer's shrink

Broken: that an append lands at the true end. Fixed. Found by the review of c8361e0.

**How it showed.** A `stat` of an export crossed a peer's shrink, and the next open and append wrote at the old end.

**Cause.** An export's inode is renewed at its first open, by the answer that the kernel asks for just before. The kernel dropped
that answer, because it had just taken the older one.

**Fix.** After a shrink the open waits until a child has seen that the kernel has the true size. If it has not, the inode stays
old.

**Test.** In `tests/filesystem/test_several_inodes.py`, `test_an_append_to_an_export_leaves_no_gap_after_a_shrink` finds the gap
without the fix.

**Cost.** A child and a `stat`, at the first open of an export after its image has shrunk.

**Attacks.** Its test fails on c8361e0. 24 seeds of the model, which shrink the file from a peer and append through an export, found
no gap. Nothing else was tried.
