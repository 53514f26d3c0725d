# A repaired snapshot kept its identity

**Found by** an independent test of repairs.

**How it showed.** A leaf of a snapshot's map was lost in both copies. After the repair the snapshot showed older data, and an incremental backup on top of it succeeded with the wrong bytes.

**Cause.** The table of snapshots was planned before the walk over the map, and written only if it was damaged itself.

**Fix.** It is planned last. If the file may have lost data, each of its snapshots gets a new identity, and the plan says so. `receive` then refuses it as a base.
The names stay, since the whole file is set aside.

**Cost.** The next backup of such a file is a full one.

**Test.** `test_a_snapshot_that_has_lost_data_is_no_base_for_a_backup`.
