# A QEMU that has outlived its mount stops rightful migrations

Broken: that a rightful migration needs no new step. The advice is fixed, and the refusal is open. Found by the promise check.

**How it showed.** A host's daemon and keeper were killed at a switchover, and it mounted again. The source's QEMU lived on.
Once the guest had written elsewhere, its next three targets got EBUSY. The log said to run `atsfs resume` on that host, which
listed no guest.

**Cause.** The refusal is the cost of [keeping a lost guest from migrating](fenced-guest-migrates.md): that QEMU could be
migrated too, and nothing shows whose target a new one is. `atsfs resume` lists only guests that have a suspended disk.

**Fix.** The log and the guide to guests point to `atsfs status`, which lists every stopped process.

The refusal cannot go. Let the target start, and let the holder then end and close: either it has migrated, or it has quit and the
old QEMU is migrated in its place. The old one's calls reach no daemon, and those of the other two are the same in both cases. So
whatever serves the first loses the holder's writes in the second.

**Test.** `test_a_refused_target_is_told_where_to_find_the_guest_of_a_dead_mount` follows that advice, and fails on the old
message. `test_a_guest_migrates_although_an_old_one_lives_on_a_dead_mount` is expected to fail.

**Cost.** None.

**Attacks.** Its advice was followed in ten cases, and worked. But a socket's guest that had ended was counted and not listed, so the advice led nowhere.
