# The keeper gives up long before the stale window ends

Broken: that a host may be silent for the stale window. Open: the fix was made, and taken back. Found by the review of c8361e0.

**How it showed.** With no daemon for 20 s, guests got errors although no peer would have taken the host over for 120 s.

**Cause.** The keeper's patience is 20 s by default.

**Fix.** None. With the stale window as its default, the test passed. But operations.md promises that with no daemon for 20 s every call fails and none
hangs, and that promise would have become weaker. No default keeps both, and `--restart-wait` chooses between them.

**Test.** `test_open_files_wait_for_a_daemon_for_half_a_minute`, which is expected to fail.
