# A guest whose QEMU has reconnected is not told of a resize

Broken: that a socket's guest is told of a resize within a second. Open. Found by the tester of clients and connectors.

**How it showed.** After a stop and a start of the daemon, or a lost keeper, a Linux guest kept its old size for the rest
of that QEMU's life.

**Cause.** `Connection::announce_size` (src/vhost/connection.cc) needs `has_shown_size`, which only GET_CONFIG sets. A
QEMU that reconnects sends none.

**Fix.** None yet. Suggested: keep the size that was shown in the export's record, or announce once on every connection of
a returning guest.

**Test.** `test_a_guest_is_told_of_a_resize_after_its_qemu_has_reconnected`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
