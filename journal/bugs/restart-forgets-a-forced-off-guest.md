# A restart forgets a socket's guest that was forced off

Broken: P1, P4. Open, and no fix was tried. Found by a tester.

**How it showed.** After `atsfs unexport --force` and a restart of the daemon, a peer wrote and fsynced the image. The old guest was migrated, was served
5 times in 5, and overwrote that block. Without the restart it was refused.

**Cause.** By reading, `Handle::strand` remembers the guest only for that life of the daemon. The next announces that it has none, so its host is struck off the lease.

**Fix.** None yet. The export service saves such guests in `unexported_`, and `announce_stopped_guests` could count them, except one that is served that file again.

**Test.** `test_a_guest_that_was_forced_off_before_a_restart_is_not_served_a_newer_disk`, which is expected to fail.
