# A guest on a socket was never told of a resize

Broken: a guest is told of a resize within a second. Fixed. Found by a tester.

**How it showed.** After one resize during a pause, or once its QEMU had reconnected, the guest heard of no other.

**Cause.** A resize was announced once, and only to a QEMU that had asked for the size since. QEMU drops the message while its
device is stopped, and does not ask when it reconnects.

**Fix.** While a ring runs, it is announced twice a second until QEMU has asked for the present size.

**Test.** The two `test_a_guest_is_told_of_a_resize` tests in `tests/guests/test_disk_features.py` time out without the fix.

**Cost.** One needless announcement after each reconnection.

**Attacks.** After each of five reconnections the guest heard within 0.8 s, and after a pause within 0.1 s. One that is paused,
resized and then migrated is still not told, since its new QEMU has asked for the size already.
