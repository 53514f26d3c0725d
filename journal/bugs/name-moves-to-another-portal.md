# A session's name moved to another portal, and let its old writes in

P3 was broken. Fixed. Found by the review of c8361e0.

**How it showed.** On an array with one registration for all portals, a host rejoined after `add-path`, or restarted
with its URLs in another order. Writes from before its takeover landed under its new key.

**Cause.** Name and ISID followed a session's place in the list. A login at one portal ends nothing at another.

**Fix.** A default name has a hash of its portal. A given name is bound to its portal in the `NameLock`'s file, from a
writer's login until somebody leaves in order on that session. An address that passes to another port of the array
between two lives is [not noticed](address-changes-its-portal-group.md).

**Test.** `test_a_name_does_not_move_to_another_portal` sees the writes land without the fix.
`test_nor_does_a_given_name_after_a_reboot` failed until the bindings were [made to outlast a reboot](command-under-a-fenced-name.md).

**Cost.** A restart with other URLs, and the one that upgrades a host, preempts the old keys instead of replacing them,
and needs room for both. With no verdict that is a reset. If the old portal is dead, a new one needs a further `NAME:pathN`.

**Attacks.** The first case is gone. One new fault was found: an orderly restart frees no name either. On an array that
admits only the names in use, a restart with another portal ended every guest, and one with an added portal left that
down.
That is [mended](restart-with-another-portal.md).
