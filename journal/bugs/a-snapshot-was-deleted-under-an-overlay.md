# A snapshot was deleted under a running guest's overlay

A review of the known issues showed that a guest lost its base for good. Fixed.

**Cause.** An open snapshot had no state, so no host knew of it.

**Fix.** A guest's open, or QEMU's lock, shares a byte of the image's lock record, which a delete must have alone. So a delete is also refused while `qemu-img` reads that snapshot. The hold lapses from a fence until the host has rejoined.

**Test.** `tests/guests/test_overlays_of_snapshots.py`.

**Cost.** An open of a snapshot writes the lock record, and a delete can be refused.
