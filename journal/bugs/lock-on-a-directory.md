# A lock on a directory excludes only on its own host

Broken: that an unsupported use gets a clear error. Open, and no fix is possible in a FUSE daemon. Found by the review of c8361e0.

**How it showed.** Two hosts were both granted an exclusive `flock` of one directory.

**Cause.** `fuse_dir_operations` (fs/fuse/dir.c) has neither `flock` nor `lock`, so fs/locks.c grants such a lock from the kernel's own table. No flag of the protocol changes that.

**Fix.** None. We are sent nothing between the `OPENDIR` and its release, and that open is the same as the one of `ls`. To refuse it, or to let one host at a time have a directory open,
would break every listing. `/proc/locks` shows the lock only once it has been granted.

**What failed.** The daemon could hold an exclusive `flock` of each open directory itself, so that no program gets one. A script played that part. Listings worked, and `LOCK_NB` got `EAGAIN`.
But a call that waits hung, as it would for ever, even with one host; and a shared `fcntl` lock was still granted. A hang is no clear error, and would break `flock DIRECTORY COMMAND` where it is sound today.
A BPF program on the hook `file_lock` [could refuse](../reviews/refuting-the-incurable.md), and was not tried.

**Test.** `test_a_lock_on_a_directory_keeps_out_a_peer` is expected to fail.

**Cost.** None.

**Attacks.** None yet.
