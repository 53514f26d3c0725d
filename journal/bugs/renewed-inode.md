# A renewed inode overwrote appends on its own host

Broken: P1, and that an append lands at the true end. Fixed. Found by the review of c8361e0.

**How it showed.** Two programs appended to one file, through the mount and a file export, or through an old descriptor and a new
one. One or two in a hundred successful appends were overwritten.

**Cause.** A seek or an open makes an inode current after waiting for a notice. If an append through the other inode began and
ended meanwhile, it became current with the old size. Under the same lease its size was never compared again.

**Fix.** An inode that becomes current is compared with the file before its next change.

**Test.** In `tests/filesystem/test_several_inodes.py`, `test_an_inode_is_not_renewed_with_a_size_that_another_has_changed` holds
the notice up. Without the fix the second append is gone.

**Cost.** One comparison.

**Attacks.** The case that first showed it now passes, and so did 24 seeds of the model, whose crowds append and seek through the
mount and an export at once.
