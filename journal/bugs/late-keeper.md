# A late keeper, or a second mount, wedges a restart

Broken: that a restart only delays calls, and that a second mount is refused. Fixed. Found by the review of c8361e0, and
the second mount by a tester.

**How it showed.** The keeper was paused for 6 s during a restart; or a second `atsfs mount` had begun 5 to 8 s before
it. No daemon served, and the open files were lost when the keeper gave up.

**Cause.** No greeting within 5 s was taken for no keeper. That daemon took the host's lock, and then asked its own
unserved mount whether it was alive. Likewise a greeting that paused was taken to have ended, and a mount on another
directory could take the lock between two daemons.

**Fix.** Whoever listens on the keeper's socket has the mount: a daemon that gets no greeting, or only a part, fails
before it takes the lock, and is started again. The lock's file names the last mount, and a new mount is refused while
somebody listens for that one.

**Test.** `test_a_restart_outlasts_a_late_keeper`,
`test_a_second_mount_beside_a_restart_does_not_take_the_successors_place` and
`test_nor_does_a_mount_on_another_directory`. Without the fix no successor serves. A pause within the greeting has no
test.

**Cost.** A daemon in the foreground must be started again by hand after a late keeper.

**Attacks.** A keeper that was paused for 1 s as its daemon was killed lost nothing, and a mount on another directory
was refused with two URLs too. That refusal is also given, wrongly, if the last directory now has a mount of the same
URL under another host name.
