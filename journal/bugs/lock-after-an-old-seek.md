# A QEMU that waited for its lock kept the image's old size

Broken: P1 and P4. Fixed. Found by the review of c8361e0.

**How it showed.** A guest was started on one host while the one on another grew the qcow2 image and quit. The new guest
read zeros for flushed data, and its first write destroyed them. `qemu-img convert` exited with 0 and a wrong copy.

**Cause.** QEMU seeks to the end, then locks, and never asks again. On a local filesystem that lock fails at once beside a
writer. Ours waits, for 2 s, for a takeover, or for an export's `--wait`, and the writer goes on meanwhile.

**Fix.** An opening remembers what its last seek to the end was told with no lease. One of QEMU's locks that takes a lease and
finds another size gives it back, and fails with `EAGAIN`. A new seek cures that.

Other programs that seek and then lock: `atsfs cp` and a socket's export take the size under their lock. An ordinary lock
that does not ask to wait fails beside its holder, but for a `flock`'s quarter of a second, in which it is as if the call
had come that much later. A lock that asks to wait is exempt, as its program must expect a change. So is a file that a
program on the same host is writing with no lock, where no size would hold.

**Test.** `tests/filesystem/test_seek_then_lock.py`. Without the guard `lock_vouches_for_the_sought_end` the copy lacks the last write.

**Cost.** Such a start fails, and must be repeated. A saved opening has one more field.

**Attacks.** Nothing failed in 42 migrations of raw and qcow2 images that were written after the target had started, by `-drive`
and `-blockdev`, with locks and without; nor in resizes, snapshots, commits and mirrors by `-drive`. A guest that was started on a
peer just after a crash kept the last flushed write, with locks or none.
