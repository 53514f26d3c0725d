# A guest was resumed on a disk that was being deleted

Fixed. An independent check of clients' records found it.

**How it showed.** `rm` and `atsfs resume` overlapped on one host, and both succeeded. The guest's later writes went into a file with no name.

**Cause.** The removal looked for guests once, before its lease, and passed over a suspended one. The resume shared that lease.

**Fix.** The removal looks again as it marks the file as going. A resume looks for that mark, and for a lost name, as it wakes the guest. Neither waits in between, so one sees the other.

**Cost.** None.

**Test.** `tests/guests/test_resume_on_a_deleted_disk.py`.
