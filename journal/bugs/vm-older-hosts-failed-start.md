# A domain that a host on 3b9bbe59 has failed to start is not recovered by a newer

**Found by.** An independent test of the fixes of recovery, which caused it.

**How it showed.** The older host's QEMU took the disk, failed and released it. The newer host then said `stopped`, and exited with 0.

**Cause.** That release notes no tenure with `NAME.failed`.

**Fix.** Only of the answer: it now fails, and says what to do. The rest is known issue D216. The lease looks the same as after a later use of the disk,
so a boot would bring back [the boot of an old disk](vm-failed-start-boots-an-old-disk.md).

**Test.** `test_a_domain_that_an_older_host_failed_to_start_is_left_to_a_newer`, which is expected to fail.

**Cost.** None is known, and none was measured.
