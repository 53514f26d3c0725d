# A daemon's child keeps a dead mount hanging

Broken: that calls get errors once daemon and keeper are gone, and that a killed host mounts again. Open. Found by the
review of c8361e0, and met unprompted by the check of the promises.

**How it showed.** A host's daemon and keeper were killed under load, with no stall. Every call on its mount hung, and so
did the next daemon, for 320 s, until a left-over child was killed. The host then mounted within 3 s.

**Cause.** The child that tells the kernel to drop pages (src/restart/notices.cc) holds the connection open, and waits for
a page whose read nobody will answer. A file export's notice of a new size can do the same.

**Fix.** None yet. Suggested: that wait is killable, so `PR_SET_PDEATHSIG` in the child should end it. Or a keeper that
gives up, and a new daemon, abort the old connection.

**Test.** `test_a_mount_with_neither_daemon_nor_keeper_gives_errors` and
`test_a_file_export_with_neither_daemon_nor_keeper_gives_errors`, which are expected to fail.

**Cost.** None.

**Attacks.** None yet.
