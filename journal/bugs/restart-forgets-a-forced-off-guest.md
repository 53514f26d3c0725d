# A restart forgets a socket's guest that was forced off

Broken: P1, P4. Fixed. Found by a tester.

**How it showed.** After `atsfs unexport --force` and a restart of the daemon, a peer wrote and fsynced the image. The old guest was migrated, was served
5 times in 5, and overwrote that block. Without the restart it was refused.

**Cause.** `Handle::strand` remembers the guest only for that life of the daemon. The next announces that it has none, so its host is struck off the lease.

**Fix.** When an export ends under a guest that holds its image, or whose requests fail, that guest is recorded in the run directory. It
is a stopped guest, as one is that has lost a file export, until it ends or is served that image again. The list of all who have
outlived an export would not do: it also has each guest whose disk was unplugged in good order.

**Test.** `test_a_guest_that_was_forced_off_before_a_restart_is_not_served_a_newer_disk`, with a restart, a stop and a start, and a
rejoin, and the test after it. All fail on the programs of 6366beb.

**Cost.** An empty file for each such guest. While it lives, `atsfs status` is critical, `atsfs can-migrate` refuses that image on its
host, and after a takeover its other disks are not resumed.

**Attacks.** A guest that was forced off as it ran was refused, also after a new export and a restart. But one that was forced off after it had
migrated away, and was then continued and migrated again, overwrote a newer disk, as it did before this fix ([since fixed](released-guest-forced-off.md)). With its export left in place it was refused.
