# A host that was long away lost the snapshot under an overlay (L351)

**Found by.** A review of the holds of snapshots.

**How it showed.** `snapshot delete` succeeded although a cut-off host's guest read that snapshot. After a restart of its daemon, `atsfs resume` let the guest go on without its base.

**Cause.** There were three.

- A daemon did not save which guest had opened a snapshot, so its successor checked none at a resume.
- The mender of a lock record knew absent hosts only by their slots and events, and four more lives in the slot erase both.
- A full table of former hosts gave up any record. In the scenario the absent host's went after 57 takeovers of one other host, which came back each time.

**Fix.** The guest is saved with the hold, in version 20 of the saved state. The mender reads the table too. In the table, records of hosts that have come back or are forgotten give way first.

With more than 56 hosts absent at once a record was still lost. Now a joiner that finds the table full reads the lock records, and no record gives way whose life may hold a snapshot. If its slot's last life holds one too, the mount is refused until some host is forgotten. [The decision](../names-and-mending.md) has the alternatives.

**Cost.** A joiner reads a full table up to four times more, and the lock records: at most 32 MiB. D353 now covers the hosts in that table too.

**Test.** `test_a_restarted_daemon_resumes_no_guest_whose_snapshot_is_gone`, `test_a_mended_lock_record_keeps_the_snapshot_of_a_host_that_is_long_away`, the two scenarios `an_absent_host_is_remembered_*`, and `a_mount_is_refused_before_an_absent_host_loses_its_snapshot`.
