# An unmount during a restart is undone

Broken: that `umount` unmounts. Fixed. Found by a tester.

**How it showed.** `umount -c` in the first milliseconds of a restart exited with 0, and the volume mounted itself
again.

**Cause.** The keeper had already started a daemon, which found no mount and made one.

**Fix.** A daemon that a keeper has started exits if nothing is mounted there.

**Test.** `test_an_unmount_as_the_keeper_starts_a_daemon_is_not_undone`. Without the fix the volume is mounted.

**Cost.** As after any unmount with no daemon, nothing is given back: a peer or the next mount recovers the host.

**Attacks.** Twelve restarts by a keeper, with the mountpoint given as a relative path, a link or with a final dot, were
not mistaken for an unmount. By the code, a daemon that systemd starts still mounts again.
