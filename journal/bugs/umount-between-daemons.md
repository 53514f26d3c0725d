# An unmount between two daemons took an export from its guest

The guest got errors. **Fixed.** Found by a tester.

**How it showed.** `umount -c`, as systemd runs it, succeeded during a restart although a file export or a socket had a
guest.

**Cause.** The descriptor that makes the mount busy lived only in the daemon, and the next one opened its own after it had
joined.

**Fix.** It is among the descriptors that the keeper holds, for as long as any export has a guest. The next daemon replaces
or withdraws it.

**Test.** `test_an_exports_guest_keeps_the_mount_busy_between_daemons`. Without the fix `umount` succeeds.

**Cost.** The mount is free about a millisecond later after the last guest. If that ends while there is no daemon, it is busy
until the next has started, or the keeper gives up.

**Attacks.** `umount` straight after `unexport --force` succeeded 20 times in 20, for files and sockets, also after a kill or a restart, and
if the guest had ended with no daemon. A stop under a guest still unmounted, and the next mount worked.
