# A console log beside the disk failed a migration

**Found by.** An independent trial of what managers do. OpenStack keeps such a log.

**Cause.** The target truncates the log while the source has its lease, and got `EBUSY`.

**Fix.** The hook's `migrate` gives `append='on'` to each log, and each character device's file, on a volume. The target then takes the lease with its first output.

**What remains.** That output can be refused while the source still has the file open. With `--persistent`, the target's definition may keep appending. virtlogd was not run.

**Test.** `tests/guests/test_console_logs.py`.
