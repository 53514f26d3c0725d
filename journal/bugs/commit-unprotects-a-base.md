# After a commit, a guest with no locks no longer kept writers off its base

**Found by.** An independent test of clients.

**How it showed.** After `commit` or `block-commit`, a peer wrote the base and the running guest read those bytes. If the commit had failed, the next one wiped that write.

**Cause.** The open for writing drops the lock that the daemon keeps for such a guest. QEMU opens the file again to read before it closes that descriptor, so nothing took the lock again.

**Fix.** A locked file that a QEMU opens to write, once it has started, is marked as a base. As the last writable descriptor closes, and before its lease ends, the lock is taken again.
That is left out while a successor is named, since the base may have become the guest's own disk. The mark is one that a target already had, so the saved state keeps its layout.

**Not chosen.** Asking the overlay's header. That of `-snapshot` names no base, and is on other storage.

**Cost.** With no locks and `auto-read-only`, a saved guest keeps writers off a disk that it got by a pivot or a hot-plug, until its QEMU ends.
An independent test showed that a target with `--ticket` or `--unchecked` then gets `EBUSY`: D376. It was kept, since the bug lost data.

**What failed.** Leaving out a file that was first opened after the start, unless an overlay on the volume names it. That freed the plugged-in disk.
But a base that is plugged in beneath an overlay on other storage is opened in the same way, and it could be written again after a commit. That is worse than D376, so the change was dropped, and a test now covers the case.

**After a cancelled active commit,** QEMU 7.2 keeps the base open to write, and a process on the same host could write it: L377. It is now [kept as the guest's own disk is](cp-wipes-a-running-disk.md).

**Test.** `tests/guests/test_commits_without_locks.py`.
