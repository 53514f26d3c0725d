# A restart made the seek after a resize cancel a migration

Broken: that a restart only delays calls. Fixed. Found by a tester of the core, by reading.

**How it showed.** A QEMU with no locks resized its disk while a successor was named, and the daemon was restarted before or
during its seek to the end. That was taken for a source that goes on, which refuses its target.

**Cause.** Only the daemon's own memory said that a resize had come first. And a repeated seek was judged and counted again.

**Fix.** The resize is among the opening's kept marks, and a seek's verdict is noted beside its request.

**Test.** `test_the_seek_after_a_resize_does_not_cancel_a_migration_without_locks`. Without the fix the lease shows a cancellation.

**Cost.** The saved state has a new version.

**Attacks.** Only read, and its test run. A daemon that dies between counting a seek and noting its verdict would still count it twice, but
nothing waits in between.
