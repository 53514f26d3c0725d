# A standby guest was taken for a left-over target

It lost a disk that it shared with another guest of its host. **Open:** a fix was tried, and undone. Found by a tester.

**How it showed.** Two guests shared a disk with `locking=off`. The second had only read it when the first was started anew
and wrote. Then all its requests failed.

**Cause.** The rule against [left-over targets](late-target-without-locks.md) took any guest for one that had opened its disk
under a writer, and not written yet.

**Fix.** We had a write on the same host spare a QEMU that was started without `-incoming`. That let a stale source lose data (below), which is worse.

**Test.** `test_a_standby_keeps_a_shared_disk_when_the_other_guest_is_started_again` is expected to fail.
`test_a_source_that_began_under_a_writer_does_not_overwrite_its_target_on_one_host` fails with that fix.

**Cost.** None.

**Attacks.** The rule had also stopped one source of a migration within a host, with no locks: one that had started under a writer and
only read. After that fix its `cont` overwrote what its target had fsynced. So did a source that had written, or had started on a free
image, which that rule never covered. That is [now fixed](local-source-without-locks.md).
