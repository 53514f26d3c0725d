# A large read by the kernel ended the daemon

Broken: that guests go on whatever a program does. Fixed. Found by the review of c8361e0.

**How it showed.** `insmod` of a file of 3 MiB on the volume aborted the daemon, and the request would have been passed to each of
the next sixteen.

**Cause.** The kernel cuts a program's read into pieces of so many pages. Only `max_read` bounds a read into its own memory, and
we had not set that.

**Fix.** The mount and every file export have `max_read`.

**Test.** In `tests/filesystem/test_several_inodes.py`, `test_the_kernel_may_read_a_large_file_into_its_own_memory` runs `insmod`
under the oldest kernel, whose daemon dies without the fix.

**Cost.** None.

**Attacks.** Its test fails on c8361e0 and passes with the fix. Both kinds of mount show `max_read`. No other reader in the kernel
was tried.
