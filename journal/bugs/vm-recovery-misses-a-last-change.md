# A recovery booted the XML from before a last change of the disks

**Found by.** An independent test of guests, and a reading of the fixes that followed it.

**How it showed.** A host died within a second of a hot-plug, or of an overlay on other storage, and the old XML was booted. Or a lost domain was booted on a disk that another had got by a different path.

**Cause.** libvirt calls no hook for such a change, and a lease named only a host, not which of its guests held the file.

**Fix.** A ticket now has a *stamp*: 24 bits that are the same for one QEMU. It reaches the lease before the guest's first write, and the kept XML records it.
A recovery refuses if a lost file that the XML does not name has that stamp, or if one of its own disks has another. It also refuses a domain that writes a disk on other storage, where nothing can show a change.
At first that refused unchanged domains with a flat VMDK, a block copy, a bind mount or a read-only socket. So the follower also records the files that QEMU has open, and files are compared by inode.
A claim is older than its QEMU and has no stamp, so it is outdated before another domain boots on its disk.

Refusing for any lost file that no XML names needs no stamp, but one `cp` under way would then keep all of a host's domains down. A new field of the lease would have needed an upgrade, and a change at each place that writes a ticket.
A disk that is added on other storage leaves no trace on the LUN, so only refusing every recovery could catch it. Volumes that the XML does not use were [searched only later](disk-from-another-volume.md).

**Cost.** A ticket has 39 random bits, not 63. Each recovery lists its volumes once. A domain with a written disk on other storage must be started by hand.

**Test.** `tests/guests/test_unseen_changes.py` and `test_nor_is_such_a_base_on_other_storage_booted`.
