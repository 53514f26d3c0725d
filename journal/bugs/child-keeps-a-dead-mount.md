# A daemon's child keeps a dead mount hanging

Broken: that calls get errors once daemon and keeper are gone, and that a killed host mounts again. Fixed. Found by the review of c8361e0, and met unprompted by the check of the promises.

**How it showed.** A host's daemon and keeper were killed under load, with no stall. Every call on its mount hung, and
so did the next daemon, for 320 s, until a left-over child was killed. The host then mounted within 3 s.

**Cause.** The child that tells the kernel to drop pages (src/restart/notices.cc) holds the connection open, and waits
for a page whose read nobody will answer. A file export's notice of a new size can do the same.

**Fix.** The child is killed with the daemon. Not every such wait is killable, so a keeper that gives up aborts the file
exports as well as the mount, and so does a new daemon that finds nobody listening for a mount that is dead or silent
for 3 s. The keeper's own threads that drop pages hold nothing but the device. 

**If both are killed** and the wait is not killable, calls hung until the next daemon started (D16). Linux 6.18 did that in every run. Only a third process can end it, so each keeper now starts a warden.
That holds nothing but fusectl's files. Once its keeper has died and nobody listens for the mount, it aborts the connections. It goes by descriptors that it opened while the mount was known to be the same,
since a new daemon may be mounting at that path, under the same device number. It costs one idle process for each mount, and needs root.
Test: `test_a_file_export_gives_errors_before_a_killed_keeper_is_replaced`, which was a known failure.

**Test.** `test_a_mount_with_neither_daemon_nor_keeper_gives_errors`,
`test_a_file_export_with_neither_daemon_nor_keeper_gives_errors`,
`test_a_new_daemon_ends_the_file_exports_of_a_killed_keeper` and
`test_a_new_daemon_ends_a_mount_that_only_a_stuck_process_holds`. Without the fix each hangs.
Giving the child a clone of the device, so that the requests which the daemon had read would end with it, did not help.

**Cost.** Three system calls for each notice, and 3 s for such a start. A daemon that is not root cannot abort the old
mount, and only detaches it.

**Attacks.** A host with a file export was killed or stopped and started at once, 24 times, and always mounted. But a
healthy mount can be aborted: a daemon that found the directory free, and then waited for its LUN, takes 3 s of silence
from a mount made meanwhile for death. It did so beside a paused daemon and between two daemons, but not beside a
stalled array.
See [the later fix](waiting-mount-aborts-a-healthy-one.md).
