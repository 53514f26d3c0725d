# Another host could delete the disk of a guest that had arrived paused

**Found by.** An independent test of [the fix for its own host](vm-paused-arrival.md).

**How it showed.** `rm` on the migration's source got `EBUSY` at first, and succeeded a minute later. Its backing file was never kept.

**Cause.** Such a guest has no lease. Other hosts saw only the handoff, which expires.

**Fix.** Its daemon shares one byte in the lock record of each of its files, until it has a lease or ends. An unlink, or a rename over the file, reads that record first.
A lease or a renewed handoff would have kept out the source of a cancelled migration. `src/lease/lasting_holds.h` says what a restart or a takeover does to the byte.

**Cost.** One more read for each deletion of a file, and two if a guest has had it. Two compare-and-writes for each file of an arriving guest, in the background.

**Test.** `tests/guests/test_what_guests_keep.py`, and `test_no_other_host_deletes_the_disk_of_a_paused_arrival`.
