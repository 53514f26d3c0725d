# A guest that booted beside a writer could write after it

**Trigger.** A QEMU with no locks boots on an image that another host's guest holds, or is about to take at a switchover. It reads, the
other guest writes and ends, and its own writes then succeed. A disk that was plugged in did the same.

**Cause.** Its credential excused all the writes of the tenure that it had found, so that a guest could boot before a dead host's takeover.

**Fix.** What makes a guest stale is what it has read. So its first read beside a holder that has written now waits for the hold, as a write
would, and it is refused for good if that host is alive. Any other read notes the last writer, and a later one refuses it.
A guest that boots before a takeover therefore waits at its first read, and no longer at its first write.

To fail the open would have been simpler. But nobody knows yet whether locks will follow, or whether the file is a template that many hosts open for writing.

**Test.** `test_a_guest_that_boots_beside_a_writer_does_not_write_after_it`.
