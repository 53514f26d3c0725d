# Our own look kept a guest's old socket open

**Found by** `test_a_qemu_that_keeps_reconnecting_leaves_no_process_or_thread`, which failed in 10 of 650 runs under load.

A process closed its socket, connected again, and was turned away as a second guest. Our first guess was that the daemon had yet to handle the old connection's end. But it asks the kernel at that moment, and a log showed that the kernel still took the connection for open.

To follow a migration, a child of the daemon borrows each socket of a QEMU with `pidfd_getfd`. If that child loses its processor meanwhile, QEMU's close is not the last one. Nothing else that we found holds such a reference, but we did not catch the child in the act.

## The cure

If the caller is the present guest, or that guest has ended, the export waits up to 2 s for the old connection to close. Any other caller is turned away at once, as before. The test then passed 600 times of 600 under load.
