# A pause or a migration failed the writes that waited for space

Broken: on a socket they wait for ten minutes. Fixed. Found by a tester.

**How it showed.** On a full volume, QMP's `stop` gave the guest `EIO`.

**Cause.** The reply to a stop says that every request that was taken has been answered, so those that waited were failed.

**Fix.** Such a request is put back: its head goes into the slot of the available ring that was taken last, and the position moves
back by one. The ring is then settled, so the guest can be migrated or saved, also while it is paused. To leave it in the inflight
table would not do, since QEMU does not migrate that.

**Test.** `test_a_write_that_waits_for_space_outlasts_a_stop_of_its_guest` in `tests/guests/test_disk_features.py` gets an I/O
error without the fix. `AStopPutsWritesThatWaitForSpaceBackIntoTheirRing` has answers out of order.

**Cost.** The daemon writes to the available ring, which virtio leaves to the driver. A driver cannot reuse that slot before it
has had one more answer. The ten minutes begin anew.

**Attacks.** A Linux guest with 28 writes waiting on two rings went through 81 pauses, migrations, cancellations, restarts and
kills, some of them inside a stop. It saw no error, each write was answered, and every block was right. So too with the keeper
killed, but for QEMU 7.2's [known hang](../kept-exports.md).
