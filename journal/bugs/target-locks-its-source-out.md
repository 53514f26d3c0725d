# A target with no locks kept its own source from writing

A running guest lost its disk. Fixed. Found by a tester.

**How it showed.** A backup was reading a disk that its guest had not yet written, as a target with `-drive` started. After the
backup, the source's first write failed.

**Cause.** A reader was taken as proof of [a backing image](overlay-without-locks.md), which is locked for its guest.

**Fix.** A file whose handoff names the target's host is its own disk, and is not locked for it.

**Test.** `test_a_target_does_not_lock_its_own_disk_although_a_backup_reads_it`. Without the fix that write fails.

**Cost.** A backing image that is named by mistake is not locked for the target. The name must be given before the target starts.

**Attacks.** The change and its test were only read.
