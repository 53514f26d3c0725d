# A test opened its file before the creator's lease had gone

A test that failed once in 30. Mended in the test, which nobody else has checked yet. Found in a run of the filesystem's tests.

**How it showed.** `test_a_guest_is_never_refused_at_an_old_size` got EAGAIN for its lock: "the file has been written since this handle last held it".

**Cause.** By reading: the kernel releases a file after its close has returned. A descriptor that is opened before that passes for a target of that tenure, and P4
has it refused once a later holder has written.

**Fix.** The fixture waits until the file has no holder. The checks are the same.
