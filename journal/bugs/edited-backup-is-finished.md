# An edited `.receiving` file was finished as a good backup

**Found by.** An independent test of backups, by reading.

**How it showed.** The backup got the snapshot's identity, with other bytes.

**Cause.** A backup is checked by its time, which the killed `receive` had changed itself.

**Fix.** Before the first change, an extended attribute gets a digest of the pages that the stream leaves alone. Finishing checks that. The digest is a sum over pages, so each night reads only what it changes. A file mode could not keep root out.

**Cost.** The changed ranges are read twice. All of the backup is read by the first incremental stream after a full one, and to finish. What an older version left half changed is finished unchecked: refusing it, as at first, could cost a lost image its only copy.

**Test.** `test_a_half_changed_backup_that_has_been_edited_is_not_finished`.
