# The lease's last hold passed for a stopped guest's own

Broken: that a guest whose memory does not match its disk never writes to it. Fixed once the guest's host is back. Found by a tester, in [a fix](procedures-forget-a-stale-guest.md).

**How it showed.** A guest was migrated onto a snapshot of the LUN that had been taken as it ran. Another, which had lost its disk before `atsfs upgrade`, was migrated over what a later guest of its own host had written.

**Cause.** A host that listed itself took the last hold for its guest's if that hold was the host's. And an entry that a claim had made already was left as it was.

**Fix.** A guest's record has the tenure in which it holds the file, and its lineage. If the LUN may have gone back since, the host lists itself with no tenure, which is stale whatever follows. Of two entries for one host the earlier wins.
A socket's stamp is no help after a rollback, since the snapshot has the same count. So while such an entry stands and nobody holds the image, a socket refuses every stamp.

What remains: until that host is back, the LUN is that of a host that crashed at the time of the snapshot, whose guest may be migrated. A guest that was stopped under an older daemon has the older record, and is judged as before.

**Test.** tests/guests/test_rolled_back_guests.py. It has `--forget-lost-guests` leave the lease as an upgrade finds it; no volume of an older version was used. `test_a_guest_is_not_migrated_over_a_rollback_while_its_host_is_away` is expected to fail.

**Cost.** Three more numbers in a guest's record, which an older daemon passes over. A guest that is refused its resume because nothing shows the LUN to be the same can no longer be migrated either.

**Attacks.** The case of the snapshot, as it was first written, now passes, and the new tests passed four times on a busy machine. No other rollback was tried. That the earlier of two entries wins has a cost:
a `left_over` one gives way to a tenure that is not stale, and [that guest can then be migrated](second-migration-clears-a-stale-guest.md).
