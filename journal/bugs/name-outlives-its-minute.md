# A name could hold for weeks

Third hosts got EBUSY long after the release (P4). **Fixed.** Found by the review of c8361e0.

**How it showed.** The named host restarted within a heartbeat before the release.

**Cause.** The minute was counted on from the source's copy of the new slot, which still showed its last occupant's heartbeats.

**Fix.** It is counted from 0 unless that copy shows the successor.

**Test.** `a_name_lasts_no_longer_for_a_restart_just_before_the_release`, and `test_a_name_holds_for_a_minute_although_its_host_has_just_restarted`.

**Cost.** None.

**Attacks.** None beyond a reading of the change. The test fails on the programs of 798fa8f, with 73 heartbeats.
