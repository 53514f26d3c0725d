# A refused `fallocate` took all that the quota had left

**Found by.** An independent test of files and tenants.

**How it showed.** A file of 600 MiB was extended by 600 under a quota of 1,000, and then had 1,000.

**Cause.** The check beforehand subtracted all of the file's blocks, also those outside the range. So did that for a full volume.

**Fix.** Both count the holes in the range.

**Test.** `test_a_refused_extension_takes_nothing`.

**Cost.** None is known, and none was measured.
