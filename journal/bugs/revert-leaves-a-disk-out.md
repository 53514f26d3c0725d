# A revert gave old memory a newer disk

Fixed. It was a lead from a reading of the manual, and showed under libvirt 11.

**How it showed.** An external snapshot had memory, and `snapshot=no` for one disk. After the revert the guest ran on that disk.

**Cause.** The hook takes a start with no migration or restore for a boot, and vouches for every disk.

**Fix.** If that QEMU brings memory, the hook reads libvirt's snapshots, and refuses one that lacks a written disk on a volume. libvirt itself refuses such an internal snapshot.

**Cost.** With compressed memory the hook cannot tell the snapshots apart, so one such snapshot refuses the others too.

**Test.** `tests/guests/test_partial_reverts.py`. It fails without the fix under libvirt 11; 9.0 has no such revert.
