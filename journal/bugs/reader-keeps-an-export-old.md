# A reader of a file export makes new descriptors old

Broken: that `EINTR` and `EBUSY` end when a file is opened again. Fixed for readers. Found by a tester of the clients.

**How it showed.** While a program had an export open to read, its image was resized through a mount. A new `truncate` of the export then failed
with `EINTR`, or after a shrink with `EBUSY` each time. No data was wrong.

**Cause.** An export has one inode, which an open renewed only if it had no other opening.

**Fix.** Openings that only read do not count, since they have placed no write. Beside a writer the inode must stay old: the kernel does not say
which descriptors have seen which size.

**Test.** `test_a_reader_of_an_export_does_not_make_a_new_descriptor_old`. Without the fix its first `truncate` fails.

**Cost.** One more notice to the kernel at the first open after a shrink.

**Attacks.** The first cases pass, and so do the tests of file exports. Those that remove a guard were not run.
