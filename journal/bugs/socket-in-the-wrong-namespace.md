# A socket's path through /proc led elsewhere

Broken: an export's socket is where it was asked for. Fixed. Found by a tester. It came with
[the fix for links](link-at-a-socket.md).

**How it showed.** `atsfs export --socket /proc/PID/root/...` succeeded, and made the socket in the daemon's own namespace.

**Cause.** Root's links were followed by their text, which for that one is `/`.

**Fix.** The kernel follows those of root's links that are in `/proc`.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_socket_can_be_made_on_a_mount_that_only_a_container_sees` cannot
export without the fix.

**Cost.** None. The links of a stranger's process are still refused.

**Attacks.** Its test passes, and fails without the fix. The change was read: a link in `/proc` must still be root's or the
daemon's. Nothing else was tried.
