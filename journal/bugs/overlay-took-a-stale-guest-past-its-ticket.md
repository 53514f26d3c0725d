# A stale guest that got an overlay could migrate

**Found by.** An independent test of libvirt.

**How it showed.** A fenced VM's disk was written elsewhere. After an external snapshot the VM migrated on QEMU 10, and ran on the changed disk.

**Cause.** It got a good ticket for the new file, and none is asked for a backing file.

**Fix.** A guest with a suspended disk cannot open another file of that volume.

No daemon sees both files if the overlay is outside the volume. [libvirt's hook covers that](overlay-elsewhere-on-a-changed-base.md).

**Cost.** A fenced guest needs its resume before a snapshot, a hot-plug or a new CD.

**Test.** `tests/guests/test_overlays_of_fenced_guests.py`.
