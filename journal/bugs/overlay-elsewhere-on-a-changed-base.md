# A domain whose overlay was on other storage took old memory to a changed base

**Found by.** An independent test of libvirt. It was known issue L330, and was thought to need QEMU 10. QEMU 7.2 shows it with an overlay from before the fence.

**How it showed.** A host was fenced, a peer wrote the base, and the domain migrated and ran. A restore did the same. If the overlay is made after the fence, QEMU 7.2 hangs in the switchover instead.

**Cause.** No ticket comes for a file that is only read, and this domain wrote nothing on that volume.

**Fix.** The mark now has the tenure of each base's last writer, as it was while the guest had a lease. The hook compares that on the target, before a migration sends any memory, and before a restored guest runs.
For a migration it does so only on volumes where the domain writes nothing. Elsewhere a ticket shows that the guest was not fenced, and a migration just after a snapshot would have to wait for the mark.

**What failed.** The check was first meant for `prepare`, but libvirt names the bases that it finds by itself only at `started`. By then QEMU has used up the operator's `--unchecked`, so the daemon says which guest has it.

**Not chosen.** Asking whether the source's host has a reader lease. Another guest there may have one, and a host that is cut off cannot say that it was fenced.

**What remains** is L330: a guest without libvirt has no mark.

**Cost.** The follower asks the daemon about each base once a second. A save whose base was rewritten with the same bytes needs `--unchecked` for that base.

**Test.** `tests/guests/test_bases_under_libvirt.py`.
