# `sendfile` ended before data that was fsynced before the open

Broken: that `sendfile` shows nothing older than the descriptor's open. Fixed. Found by the tester of the core.

**How it showed.** A writer stalled or died just after it had extended a file. A peer opened it, and `sendfile` and
`copy_file_range` ended at the old size, with no error.

**Cause.** The kernel had the size from a lookup, which does not read the writer's journal. The open did, and told it nothing.

**Fix.** An open on the mount that finds a larger size passes it on before it answers, as `fstat` does.

**Test.** `test_sendfile_copies_all_that_a_stalled_writer_fsynced_before_the_open`. Without the fix the copy is short.

**Cost.** A notice to the kernel, in such an open.

**Attacks.** The first case is gone. Four threads opened a file 8,216 times while a peer appended and fsynced, and `sendfile`
never ended early.
