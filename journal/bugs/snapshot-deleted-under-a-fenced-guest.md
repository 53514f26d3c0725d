# A snapshot could be deleted under the overlay of a fenced guest

**Found by.** A review of the holds of snapshots. It was known issue L150.

**How it showed.** `snapshot delete` succeeded between a takeover and the rejoin, and the resumed guest had no base.

**Cause.** A hold is a lock, and locks end with their host's life.

**Fix.** A shared lock of a snapshot's byte outlasts its life. It ends when that host has taken it anew, has been back for 30 heartbeats, has unmounted or is forgotten.

**Cost.** A dead host's snapshots cannot be deleted until then. Nothing can be recorded before `atsfs upgrade`, so until then no guest may open a snapshot (`test_no_guest_starts_on_a_snapshot_before_the_upgrade`).

**What remains.** An older daemon gave each opening of a snapshot the handle 0, and saved nothing of it. So its successor cannot tell that an idle guest has one: L150.

**Test.** `test_a_snapshot_is_kept_for_a_guest_whose_host_is_fenced`.
