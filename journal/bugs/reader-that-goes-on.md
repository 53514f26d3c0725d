# A QEMU that could only read a disk took it from its guest

A rightful guest lost its disk; no data was lost. Fixed. Found by a tester of [the fix](source-that-had-not-written.md) that caused it.

**How it showed.** A guest with no locks had arrived by a migration, and not yet written. Another QEMU had the image open read-only, was saved, and went on.
The guest was refused for good.

**Cause.** A seek was taken for a source's going on, whether or not the seeker could ever have written.

**Fix.** It counts only if that QEMU has had the file open for writing. The token remembers this through reopenings, since with `auto-read-only` a source
seeks on a descriptor that may only read.

**Test.** `test_a_guest_keeps_its_disk_when_one_that_may_only_read_it_is_saved`.

**Cost.** One more field in a saved token, so the saved state has a new version. [A writer that has not written](unwritten-shared-disk.md) still does this.

**Attacks.** The first case passes. A source that has not written still refuses its left-over target: with `-drive`, `-blockdev` and `auto-read-only`, whether or not it
had arrived by a migration, and with a restart of its daemon before it goes on. Only QEMU 7.2 was tried.
