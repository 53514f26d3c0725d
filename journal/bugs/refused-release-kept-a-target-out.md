# A release that the array refused kept the target out afterwards

**Found by.** A lead from reading, then shown with a failing lease sector.

**How it showed.** The target's `cont` failed even after the array had recovered, for as long as the source's QEMU lived.

**Cause.** The unlock reported the error, although it had taken effect. QEMU then keeps its other locks, and one of those is a reader lease.

**Fix.** A guest's unlock of one of QEMU's bytes succeeds, and the release is finished in the background. The target stays paused until then, and needs `cont`.

**Cost.** None.

**Test.** `tests/guests/test_refused_releases.py`.
