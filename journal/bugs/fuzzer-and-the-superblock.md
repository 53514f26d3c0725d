# The mount's fuzzer took a joiner's objection for damage

Broken: a check, and no promise. Fixed. Found by the review of c8361e0.

**How it showed.** `mount_fuzz` aborted within minutes, at a compare-and-write below the table of slots.

**Cause.** The check let a mount write nothing there. But a joiner must stop a retiming, and strike out a proposed feature that
it does not know, and the fuzzer can put either in the superblock.

**Fix.** The check allows one sector at the superblock's address, if it decodes and differs from the old one in just those ways.

**Test.** `tests/fuzz/found/mount_fuzz/joiner-objects-in-the-superblock` aborts with the old check.

**Cost.** None.

**Attacks.** By reading only: the check still refuses a write that changes nothing, any other field, or more than one sector. The
fuzzer was not run.
