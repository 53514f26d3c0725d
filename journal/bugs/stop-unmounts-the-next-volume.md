# A daemon that stops unmounts the next volume on its directory

Broken: that a mount lasts until it is unmounted. Fixed. Found by the review of c8361e0.

**How it showed.** A volume was unmounted while its array stalled, and another mounted there. The first daemon detached
it as it ended, and later files landed on the local disk.

**Cause.** It knew its mount by the device number, which the kernel gives out again at once. And after a lazy unmount
libfuse unmounted by the path alone.

**Fix.** A daemon whose connection has ended detaches nothing, and libfuse never does.

**Test.** `test_a_daemon_that_is_slow_to_stop_leaves_the_next_mount_alone` and
`test_nor_does_one_that_is_stopped_after_a_lazy_unmount_end_it`. Without the fix the second mount is gone.

**Cost.** A mount whose connection was aborted stays, dead, until `umount` or the next daemon.

**Attacks.** A new daemon was started on the directory 0 to 90 ms after the last got SIGTERM, 12 times, and kept its
mount. No orderly stop left a mount or a file export behind.
