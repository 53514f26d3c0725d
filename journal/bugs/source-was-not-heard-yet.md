# A socket's target was refused if it connected just after a mount

Broken: a rightful guest lost its disk. Fixed. Found by `test_switchover_while_the_daemon_is_down_after_an_orderly_stop`, on a quiet machine.

**Cause.** A ticket outlasts its holder's daemon only if the target's host has seen that holder's heartbeat advance. A socket looked once, as its QEMU
connected. Within a heartbeat of either host's mount there was nothing to see yet.

**Fix.** A QEMU with `-incoming` waits up to 1.5 s for its first answer, until the holder has been heard.

**Test.** `test_a_host_that_has_just_mounted_takes_the_guest_of_a_stopped_daemon`.
