# The nightly job stopped while an old snapshot was in use

Fixed. It was a lead from a test of backups.

**How it showed.** From the second night on, the job ended before its snapshot.

**Cause.** Its first step deletes leftovers, and any failure ended it.

**Fix.** That step may fail. The last still reports it. A guest that was left frozen was suspected too, but the next night thaws it, and the one after is backed up.

**Cost.** None.

**Test.** `atsfs backup` has replaced the job. `tests/operations/test_backup_command.py` has this case.
