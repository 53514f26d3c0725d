# `cp` made a torn copy of a source that an open for reading had truncated

J5 was broken. Fixed. Found by a tester of the operator's tools.

**How it showed.** `open(O_RDONLY | O_TRUNC)` of a source on tmpfs, half way through. `cp` exited with 0, and the rest
of the copy was holes.

**Cause.** That open breaks no read lease, and while the lease stood `cp` looked at nothing else.

**Fix.** The lease vouches for the copy only if the size is still the same at the end. To grow the file again would
break the lease.

**Test.** `test_cp_fails_if_an_open_for_reading_truncates_the_source` gets 0 without the fix.

**Cost.** One `fstat`.

**Attacks.** Only read, and the tests of `cp` run again, but for those that remove a guard.
