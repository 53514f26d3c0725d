# A late notice undid a truncate

Broken: that an append lands at the true end. Fixed, and never released. Found by the tester of the fixes to sizes and rights.

**How it showed.** A resumed file was emptied while an asynchronous overwrite was in flight, and the next append landed at 1 MiB.

**Cause.** The write's notice had its size before it waited for its turn, behind another file's. The truncate was answered
meanwhile.

**Fix.** When its turn comes, every notice is cut down to the most that its inode may have by then.

**Test.** In `tests/filesystem/test_several_inodes.py`, `test_a_late_notice_does_not_undo_a_truncate` finds the gap without the
fix.

**Cost.** None.

**Attacks.** The case that first showed it now appends at 0. About 55,000 random calls on 1,116 resumed files, half of them beside a
loop of `stat`, agreed with a model. They included appends, truncates and asynchronous writes that fail.
