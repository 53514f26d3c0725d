# On a socket, `--snapshot` admitted the memory of any save

**Found by.** A reading of [an earlier fix](snapshot-memory-on-a-socket.md), and then shown.

**How it showed.** An image was rolled back, and a save from before or after that snapshot was restored with `--snapshot`. The export served it.

**Cause.** The snapshot's ticket outranked the ticket in the rings, whatever that was. Nothing recorded which guest's memory fitted the snapshot.

**Fix.** The low 24 bits of a snapshot's identity are now a digest of the ticket that fitted the image at the cut: that of a paused guest, or else of the last to stop since any write.
The snapshot's ticket counts only for rings that have that one. A new field of the row would have needed an upgrade, and would not have travelled with `atsfs send`.

A guest on a file has no ticket in its memory, so there the operator's word is still believed. QEMU's own `-snapshot` does not touch a socket's disk.

**Cost.** An identity has 40 random bits, not 64. On a socket, `--unchecked` is needed for a snapshot that an older host took, or that was taken before the guest had stopped.

**Test.** `tests/guests/test_memory_of_snapshots.py`.
