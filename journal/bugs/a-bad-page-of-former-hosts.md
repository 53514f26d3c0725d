# One bad page of former hosts stopped a mount, and hid a fenced host

An independent test of fencing found the failed mounts. The table of stories then showed queued writes landing.

**Cause.** The table had one copy of each record. Its writer gave up at a read error, its reader saw zeros, and nothing mended it. A full table dropped a record in silence.

**Fix.** Each record is in two pages. A joiner with a given name rewrites a bad page and restores the copies. Two bad pages, or a full table, leave a note of the loss, which refuses. `check` does not read the table.

**Test.** `finds_the_slot_reused_and_its_copy_destroyed`, `finds_every_copy_destroyed` and the test of one bad page after another in `tests/storage/test_taking_a_name.py`.

**Cost.** Each record takes two writes, and a lost one can refuse a rightful host.
