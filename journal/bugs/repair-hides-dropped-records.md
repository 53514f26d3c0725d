# A repair gave a file back under its name without its journal records

Fixed. Found by the review of c8361e0.

**How it showed.** A takeover skipped the records of a file whose lease was damaged. The repair then left that file under its
name, with zeros for 40 fsynced writes. Hosts of 0.2 still skip them.

**Cause.** The repair never looked at the journal of a host that had been recovered. It likewise passed over records in silence if
a file had no lease and a journal was broken, if a lease was older than the records, or if two lives had records of one tenure and
no lease said which was the later.

**Fix.** A journal that no takeover has finished with is applied, as before. In each of the other cases the file is set aside.
Records that 0.2 has skipped are not found if a later life in that slot has written a journal. The blocks that they mapped have
leaked, though, so every file with a damaged lease is set aside if any block has. Records that map no block leave no trace. So while 0.2 can
mount the volume, every file with a damaged lease is set aside, and `atsfs upgrade` does not pass such a lease.

**Test.** `Repair.HidesNoLossAfterATakeoverHasMetADamagedLease`, `Repair.SetsAsideAFileWhoseRecordsATakeoverHasSkipped`,
`Repair.SetsAsideAFileWithNoLeaseIfABlockHasLeaked`,
`Repair.SetsAsideAFileWithNoLeaseIfAJournalIsBroken` and `Repair.SetsAsideAFileWhoseLeaseIsOlderThanItsRecords`. Without the fix
the file keeps its name. The case of two lives has no test. For 0.2:
`Repair.SetsAsideAFileWithNoLeaseIfAnOlderAtsfsCanMountTheVolume` and `test_no_upgrade_hides_that_an_older_atsfs_may_have_met_a_damaged_lease`.

**Cost.** A repair reads every slot's journal, and the maps once more if a lease is damaged. Before an upgrade it sets aside
sound files too. An upgrade logs in as an observer first.

**Attacks.** 28 repairs after hosts were killed under load, with both kinds of fencing and some power cuts, set no sound
file aside. No lease was damaged in those runs. The rule for 0.2 was read, and its test of `upgrade` fails with the programs of 6366beb. No daemon of 0.2 was run.
