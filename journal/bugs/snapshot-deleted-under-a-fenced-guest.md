# A snapshot could be deleted under the overlay of a fenced guest

**Found by.** A review of the holds of snapshots. It was known issue L150.

**How it showed.** `snapshot delete` succeeded between a takeover and the rejoin, and the resumed guest had no base.

**Cause.** A hold is a lock, and locks end with their host's life.

**Fix.** A shared lock of a snapshot's byte outlasts its life. It ends when that host has taken it anew, has been back for 30 heartbeats, has unmounted or is forgotten.

**Cost.** A dead host's snapshots cannot be deleted until then. Nothing can be recorded before `atsfs upgrade`, so until then no guest may open a snapshot (`test_no_guest_starts_on_a_snapshot_before_the_upgrade`).

**An older daemon** gave each opening of a snapshot the handle 0, and saved nothing of it. So a daemon that inherits any snapshot's node counts each QEMU's descriptors of it, in a child, and asks no filesystem.
A QEMU with more descriptors than holds gets one, until a later count finds them closed. A guard plays the older daemon in `test_a_snapshot_is_kept_for_a_guest_whose_opening_an_older_daemon_did_not_save`; the two releases themselves were not run.

To refuse the reload was not possible: the mount's options and the saved state are the same whichever release made the mount. To hold every inherited node until the kernel forgets it would cover hidden processes too,
but the kernel keeps an unused name for as long as it likes, and dropping that name would detach any mount on it.

**A QEMU that the daemon cannot see** was the last of L150. A node's id now has a bit that says that its openings are saved, so only older daemons' nodes are in doubt, and that needed no new saved state.
For those, a daemon that is root in the first namespaces searches every process, whatever its name. Any other, or one that is denied a process's descriptors, holds them all until the kernel forgets them, and logs the command that makes it do so.
To hold them all on every host would have deleted the search, but each user of ed8c2640 would then have needed that step before a rotation.
A write lease would tell exactly whether a file is open, in any namespace, but needs its path, which a node does not keep. Test: `test_it_is_kept_for_any_process_that_has_had_it_open_since_that_daemon`.

**Test.** `test_a_snapshot_is_kept_for_a_guest_whose_host_is_fenced`.
