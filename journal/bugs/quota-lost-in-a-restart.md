# A restart freed an unnamed file of its quota

**Found by.** An independent test of files and tenants.

**How it showed.** A file from `O_TMPFILE` grew to 400 MiB under a quota of 32 MiB.

**Cause.** Only the daemon's memory had its directory.

**Fix.** Its inode has that as its parent.

**Test.** `test_an_unnamed_file_keeps_its_quota_through_a_restart`.

**Cost.** None is known, and none was measured.
