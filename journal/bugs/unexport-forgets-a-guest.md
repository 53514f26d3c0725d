# `atsfs unexport --force` forgot a living guest

Broken: P4. Fixed. Found by the review of c8361e0.

**How it showed.** The export was forced off, a peer wrote the image, and the socket was exported again. QEMU reconnected,
and was served.

**Cause.** All that was known of a guest went with its export's record.

**Fix.** Whenever an export ends or cannot be restored, its living guest is listed in the run directory. Such a process is
refused by any export on which it has not run, unless its rings are new, as those of a disk that has been plugged in again
are.

**Test.** `test_a_guest_whose_export_was_forced_off_is_not_served_a_newer_disk`. It fails on the programs of 798fa8f.

**Cost.** An empty file for each such guest. It is refused even if nobody has written. A process that is hidden from the
daemon cannot be listed.

**Attacks.** A waiting target's export was forced off and made again before the switchover. That rightful guest was served.
