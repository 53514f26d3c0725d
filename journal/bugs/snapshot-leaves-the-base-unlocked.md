# Two kinds of snapshot left the base of a guest with no locks open to writers

Broken: that nobody writes a backing image. Fixed. Found by a tester, in [a fix](overlay-without-locks.md).

**How it showed.** After `blockdev-snapshot-sync`, or `blockdev-create` without `auto-read-only`, and writes by the guest, a peer's QEMU wrote the base.

**Cause.** The base is locked before the overlay's first change, if that has no lease yet. The first kind of overlay takes QEMU's locks, and
so has its lease by then. In the second the formatting is the first change, and comes while the base is still writable.

**Fix.** Every first change looks beneath, with a lease or without, and passes over a file on which QEMU has locks of its own. A file that was empty at that
change is one that the guest formats, so each write that grows it looks again, until a base is found. These new looks leave alone a file for which a
successor is named: a source may write one disk as it gives up another, and must not lock its target out.

What remains, by reading: that name; an overlay of `blockdev-create` that is preallocated, and so never grows; and a restart between its formatting and the snapshot.

**Test.** `test_a_snapshot_that_qemu_formats_keeps_writers_off_its_base`, in which a peer writes the base without the fix.

**Cost.** A walk over the guest's files, in memory, at each such write. With no name, a source whose self-formatted disk grows in the very switchover keeps
its target off another disk until it ends.

**Attacks.** Its test passes with QEMU 10.0 too. A guest with two `auto-read-only` disks, one of which has a bitmap that is written at each switchover,
migrated with locks and without. By reading, an overlay stops looking once it has found any base, which may be that of an earlier snapshot. An attempt to show
that did not reach it.
