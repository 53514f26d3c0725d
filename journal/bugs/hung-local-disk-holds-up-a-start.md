# With `--initiator-name`, a local disk that hangs holds up a daemon's start

Open. Found by a tester.

**How it showed.** With the disk under `/var/lib/atsfs/names` stalled, a daemon did not mount.

**Cause.** Each daemon reads which portal and ISID each name is bound to, and syncs that before a session may write.

**Fix.** None was made. After an unmount, as in the test, none is possible: the names are free, and a write may be sent only once
their new binding would outlast a reboot, or the next life could let that write in (P3). The LUN cannot keep the binding, since it
is needed to log in. After a restart the bindings are the same, and a copy in `/run` could spare the disk. But removing the file is
the operator's way to free the names, and a copy that outlived that would vouch for bindings that no reboot finds. To rule that
out takes a look at the disk, from which the daemon's program and settings come as well.

**Test.** `test_nor_does_it_wait_for_a_local_disk_that_hangs` is expected to fail.

**Cost.** None.

**Attacks.** None yet.
