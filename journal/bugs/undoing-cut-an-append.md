# The undoing of a failed write cut off another program's append

Broken: P1. Fixed. Found by the review of c8361e0.

**How it showed.** An asynchronous append through an old inode was refused, while one through another inode waited behind a
reader. The second was acknowledged, and then was gone. The other way round, an append that waited behind a truncate left a gap of
zeros.

**Cause.** We judged the kernel's truncate, and an append, by the size of the moment. Each then waited behind a change that moved
the end.

**Fix.** A doubtful truncate to the present size does nothing while the end is moving. A doubtful write is not judged while a
truncate, a copy or an fallocate may move the end.

**Test.** In `tests/filesystem/test_several_inodes.py`, `test_a_failed_write_cuts_off_no_append_through_another_inode` loses the
append without the fix, and `test_an_append_leaves_no_gap_behind_a_truncate_through_another_inode` finds the gap.

**Cost.** Such a write waits for those changes.

**Attacks.** The case that first showed it now passes, and so did 24 seeds of the model. With no fault, 5,800 rounds of asynchronous
writes beside two truncates misplaced no append.
