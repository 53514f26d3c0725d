# A socket took its guest's call while the image was still being claimed

Found by a whole run of the tests on a busy machine, in `test_a_kill_while_joining_costs_nothing_by_itself[flush-1-1-False]`.

**How it showed.** A daemon and its keeper were killed, and so was the next pair as it started. QEMU 7.2 said `vhost_backend_init failed`, and its guest's next request never ended, although a third daemon served the socket.

**Cause.** If a handshake fails, that QEMU [never puts its handlers back](../kept-exports.md). The daemon widened this gap: it listened first, and answered only after it had claimed the image.
That is several round trips, and any time on a stalled array. Its keeper got the socket only afterwards too.

**Fix.** An export whose guest is connected makes its socket after the claim. Until then QEMU's calls are refused, which does it no harm.

**What remains** is the handshake itself, with its read of the image's attributes, if the daemon and its keeper both end in it. No process is then left to keep the connection, and the cure is QEMU's.
An orderly stop could wait for a handshake to finish; that was not built. `test_nor_does_one_in_the_handshake` shows the gap for a kill and for a stop, as a known issue.

Four tests end a daemon again within moments of its start, and so could fall into that gap. They now keep QEMU stopped between the first ending and the last. On a quiet machine it did not reconnect there either, since it waits a second.

**Cost.** A guest that must reconnect may wait for one more of QEMU's tries.

**Test.** `test_a_kill_during_the_claim_of_its_image_takes_no_guest_with_it` failed before the fix, with the same words from QEMU.
