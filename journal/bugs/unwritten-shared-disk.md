# A guest loses a shared disk that it has not written when another goes on

A rightful guest loses its disk; no data is lost. Open. Found by a tester of [that fix](source-that-had-not-written.md), whose cost it is.

**How it showed.** Two guests with no locks, on different hosts, had one disk open for writing, and neither had written it. One was saved and went on.
The other, which had arrived by a migration, could never write it.

**Cause.** It is taken for the left-over target of the one that went on.

**Why it stays.** In both cases a QEMU with `-incoming` opens the file and seeks twice, and then another QEMU seeks once more. Only the stream of the
migration says whose target the first is, and we do not see that. A left-over target must be refused, or it overwrites flushed writes. No fix was tried
beyond [sparing readers](reader-that-goes-on.md).

**Test.** `test_a_guest_keeps_an_unwritten_shared_disk_when_one_on_another_host_is_saved` is expected to fail.
