# `status` says that the LUN has not answered, while it answers

A wrong answer (`status` exits "as things stand"). Fixed. Found by five tests that failed together on an overloaded machine.

**How it showed.** "critical: the LUN has not answered in 30 s", on a healthy host with busy guests. Each of those tests reads through
the daemon or through an emulated kernel, which is some twenty times slower than a session of our own.

**Cause.** `--timeout` was for the whole command, which reads 65 MiB of an empty volume.

**Fix.** It counts from the last read that was answered.

**Test.** `test_status_waits_for_an_array_that_answers_slowly`, which gets that warning without the fix.

**Cost.** On a slow LUN `status` can run for longer than its `--timeout`. On a silent one it ends as before.

**Attacks.** With `--timeout 3s` it ended as critical in 3.2 s or less when the array fell silent after 20 reads, held a single one, or answered BUSY or NOT READY.
