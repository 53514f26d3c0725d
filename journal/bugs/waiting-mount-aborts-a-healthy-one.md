# A mount that had waited for its LUN aborted a healthy one

Broken: that a second mount on a directory is refused. Fixed. Found by a tester, in [a fix](child-keeps-a-dead-mount.md).

**How it showed.** A volume was mounted on the directory meanwhile, and was silent for 3 s. Its open files got ENOTCONN.

**Cause.** The daemon relied on having found no keeper before its wait.

**Fix.** After the silence it calls the mount's socket, and only a refused connection means death.

**Test.** `test_a_mount_that_has_waited_spares_a_silent_one_that_came_meanwhile`, whose write fails without the fix.

**Cost.** None.

**Attacks.** Its test was run again, and passes. The change was read, and no other race was tried.
