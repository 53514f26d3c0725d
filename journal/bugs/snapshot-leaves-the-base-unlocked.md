# Two kinds of snapshot leave the base of a guest with no locks open to writers

Broken: that nobody writes a backing image. Open. Found by a tester, in [a fix](overlay-without-locks.md).

**How it showed.** After `blockdev-snapshot-sync`, or `blockdev-create` without `auto-read-only`, and writes by the guest, a peer's QEMU wrote the base.

**Cause.** The base is locked before the overlay's first change, if that has no lease yet. The first kind of overlay takes QEMU's locks, and
so has its lease by then. In the second the formatting is the first change, and comes while the base is still writable.

**Fix.** None was built. To look at every first change would bring each guest that takes locks into this code. To look again after a disk has
become read-only would have a source, which writes one disk as it gives up another, lock its own target out.

**Test.** `test_a_snapshot_that_qemu_formats_keeps_writers_off_its_base`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
