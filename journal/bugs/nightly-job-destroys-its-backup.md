# The guide's nightly job overwrote its backup, or stopped for good

Fixed. An independent test of backups ran the guide as printed.

**How it showed.** After the restore, the next night sent the lost image over the good backup. After one reboot during a `receive`, every night failed and left a snapshot.

**Cause.** The job kept its base in a file apart from the copy, and sent a full stream whenever that file was missing. The restore used another name than the job.

**Fix.** The job reads its base from the copy, never sends a full stream, and prunes its own snapshots. The restore goes to the image's own name.

**Test.** `atsfs backup` has replaced the job. `tests/operations/test_backup_command.py` kills it and its restore at each step.

**Cost.** The job needs `getfattr`. The first backup is a step of its own.
