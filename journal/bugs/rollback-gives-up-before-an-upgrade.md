# Before `atsfs upgrade`, a rollback does not go on through a crash

Open. An independent test found it, by killing the daemon at each write of a rollback on a volume of 3b9bbe59.

**How it showed.** After a crash at any write from the table's on, the command fails with "may have taken effect. Something has changed since", though nothing has.
The image has the snapshot's content, at two of the steps with zeros at its end. On an upgraded volume every step passed.

**Cause.** Older daemons cannot read a table with past requests, so none is written. The repetition cannot tell its own rollback from another change.

**Fix.** None was tried. The rollback's branch could stand for the request, but only until the collector closes it.

**Test.** `test_a_rollback_goes_on_through_a_crash_before_the_volume_is_upgraded`, which is expected to fail.

**Cost.** None is known, and none was measured.
