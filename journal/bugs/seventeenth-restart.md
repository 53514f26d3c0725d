# The seventeenth restart fails a write that the array is holding

Broken: that a restart only delays calls. Open. Found by a tester of the core.

**How it showed.** The array held one write while the daemon was restarted 17 times. The write got `EIO`. After 15 it succeeded.

**Cause.** A request that kills every daemon must not take the host down for good, so each may be inherited only 16 times
(src/fuse/connection.cc).

**Fix.** None was attempted. A planned restart is a crash, so the next daemon cannot tell the two apart. Counting anew once a
request waits for the array would lift the bound from any that kills its daemon after its first command.

**Test.** `test_a_stalled_write_outlasts_seventeen_restarts` is expected to fail.

**Cost.** None.

**Attacks.** None: nothing was changed.
