# A half-changed backup with no checksum was finished on trust

Fixed. Found by a reading of [the fix for edited backups](edited-backup-is-finished.md).

**How it showed.** A `.receiving` file of 3b9bbe59 got its snapshot's identity, even if it had been edited.

**Cause.** That release notes nothing to check by, and an exception was made for it.

**Fix.** It is refused, and left as it is.

**Cost.** Such a file needs a full stream, or the older program.

**Test.** `test_a_half_changed_backup_of_a_version_that_noted_no_digest_is_refused`.
