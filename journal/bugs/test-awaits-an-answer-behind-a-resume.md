# A test awaited an answer that QEMU could give only after the resume

A fault of the test. Found by CI, which failed `test_the_wait_holds_up_no_ending[guest]` and kept no output. So the cause below is the one that we could provoke.

**How it showed.** 30 runs under load passed. With QEMU's threads on one core, and its main thread at idle priority, 3 of 3 waited 120 s for the reply to `migrate-continue`.

**Cause.** That command wakes the migration's thread, which may get QEMU's big lock before the reply is sent. It then keeps the lock through the stall, the failure and the read of the header,
which [waits for the resume](qcow2-dropped-at-a-fenced-switchover.md) on purpose. The set-up of the file's five tests demanded the reply before any resume.

**Fix.** The set-up does not wait for the reply. It waits until QEMU is in a call to the daemon, ends the stall, and waits until QEMU is in its read of the header. Before, it only slept for that read,
so a slow run could pass without one.

**What failed.** [An earlier change](tests-raced-the-daemon.md) ended the stall in either order, but still waited for the reply afterwards.

**Cost.** None.

**Test.** All five pass in the forced order, and also if the daemon learns of its fence before QEMU's call.
