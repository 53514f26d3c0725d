# A test waited for its own child, for ever

A fault of the test. Mended. Found by a run of all tests.

**How it showed.** `test_a_root_that_is_ahead_of_its_leaf_shows_no_zeros` hung, and its time limit did not end it.

**Cause.** It started `atsfs inspect` while its own thread had the file open for appending. The child closed that descriptor before its exec, which waited for the write that the test
had stalled. The parent waited in `vfork`, with Python's lock held, so nothing could end the stall.

**Fix.** Another process appends. The calls, the faults and the assertion are the same.

**Test.** That one.

**Cost.** None.

**Attacks.** [A review](../reviews/changed-tests.md#the-tests-that-changed-with-a-hang-and-with-a-historys-false-alarm) found the test as strict as before, and searched the others for the same race. It found none.
A close waits for the array only if a change through that descriptor has ended since its last close, and the child that sets a stall closes it first. So a change must end during a stall that its
checkpoint then meets. Elsewhere the stall holds the write itself, is used up by one command, ends by itself, or ends in a fence; and no test that holds a descriptor starts a child during a pause.
The search was by reading the functions that have a stall or a pause beside a thread or an open file. It would miss one that has both only through helpers. The three closest cases passed 12 runs each.
