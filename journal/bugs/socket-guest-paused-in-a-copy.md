# A socket's guest that was paused during a copy lost its disk to `rm`

**Found by.** An independent test of guests.

**How it showed.** After `stop` and `migrate_cancel`, the export was `released`, and any host could delete or write the image.

**Cause.** QEMU sends the same messages for that pause as for a switchover, and none for the cancellation.

**Fix.** A released guest keeps its file from deletion for as long as its QEMU is connected, [like a paused arrival](vm-paused-arrival-loses-its-disk-to-a-peer.md).

**What remains.** A writer is still let in, and the guest is then refused: known issue D250. No cure for that has been tried.

**Test.** `test_nobody_deletes_the_disk_of_a_guest_that_was_paused_in_a_copy`.

**Cost.** Its image cannot be deleted until its QEMU has gone.
