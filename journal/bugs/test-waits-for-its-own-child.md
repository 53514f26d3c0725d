# A test waited for its own child, for ever

A fault of the test. Mended. Found by a run of all tests.

**How it showed.** `test_a_root_that_is_ahead_of_its_leaf_shows_no_zeros` hung, and its time limit did not end it.

**Cause.** It started `atsfs inspect` while its own thread had the file open for appending. The child closed that descriptor before its exec, which waited for the write that the test
had stalled. The parent waited in `vfork`, with Python's lock held, so nothing could end the stall.

**Fix.** Another process appends. The calls, the faults and the assertion are the same.

**Test.** That one.

**Cost.** None.

**Attacks.** None yet.
