# `atsfs receive` gave up while it waited for space

The promise check met this in its first labs with backups (seed 4760467), on a volume that was nearly full:
`cannot write the image: Interrupted system call`. The copy was rolled back to its base, so nothing was lost.

`receive` locks its image as QEMU does. A write to such an image gets `EINTR` while other hosts have the last free space,
so that the kernel lets its flushes pass. QEMU repeats the call, and our own loop of `pwrite` did not. It does now.

`test_a_receive_outlasts_a_wait_for_space` fails without that. Its first form starved the kept copy of the stream instead,
which is not locked and simply waits.
