# An open that truncates misplaced a running program's appends

Broken: that an append lands at the true end. Fixed. Found by the review of c8361e0.

**How it showed.** `: > log` under a busy appender left a file of zeros, with the later lines at its start.

**Cause.** We had asked the kernel to leave `O_TRUNC` to the open, which does not hold the inode's lock. The kernel set its own
size to zero some time later.

**Fix.** We no longer ask for that, so the truncate comes by itself and under the lock. It passes its lease to the caller's new
descriptor, or a peer could slip in before the first write.

**Test.** In `tests/filesystem/test_several_inodes.py`, `test_an_append_follows_an_open_that_truncates` finds zeros without the
fix.

**Cost.** Such an open takes a second request, which opens the file once more and reads its attributes.

**Attacks.** Four programs on two hosts emptied and rewrote files 5,600 times, in part across 45 kills of the daemon, and each read
back what it wrote. With those kills, 4 of about 1,150 first writes to a file that both hosts wanted got `EBUSY`, and none at
c8361e0, probably because a restart forgets to whom the lease was to pass. A fenced program was not resumed after such an open.
Who has opened a file is now saved, and `test_an_open_that_truncates_keeps_the_lease_across_a_restart` fails if it is not. The daemon
no longer sees `O_TRUNC`, so the test that compares its judging with ext4's now asks ext4 for the same two steps.
