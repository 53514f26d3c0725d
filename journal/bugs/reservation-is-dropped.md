# Space reserved beyond the end of a file was given away

**Found by.** A test of files under faults; the restart was found by reading.

**How it showed.** After a host's death, or with snapshots after a restart, `fallocate --keep-size` had been undone in silence.

**Cause.** The next holder could not tell a reservation from what an interrupted truncate or append had left.

**Fix.** The root page says how far space is reserved, before `fallocate` returns. A shrink clears that in the same record. The scrub zeroes that range, and frees only the rest.

**Cost.** Such an `fallocate` waits for a checkpoint. After a death, the file's next writer waits for the zeroing. It needs the feature `dated_sizes`.

**Test.** `tests/filesystem/test_reservations_that_last.py`, and the scenario `a_reservation_under_a_snapshot_outlasts_a_restart`.
