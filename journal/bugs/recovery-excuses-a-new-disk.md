# A recovery overlooked a new disk on its own volume

Fixed. Found by a reading, and by a test that failed now and then.

**How it showed.** The XML from before a hot-plug was booted, although the LUN showed the new disk.

**Cause.** QEMU opens a disk before libvirt names it, so the follower took it for an extent of the old XML. And an XML with no stamp, as 3b9bbe59 keeps it, was not checked at all.

**Fix.** If QEMU has a file that the XML lacks, the follower waits for libvirt's job before it dumps the XML. An XML with no stamp is refused while a guest of its host has lost a file that no XML names.

A disk from elsewhere remains, as L170. A host that plugs one in from other storage and dies has sent the LUN the same commands as one that only dies, since libvirt calls no hook. So no survivor can refuse the one and recover the other.
Other volumes [are searched](disk-from-another-volume.md).

**Cost.** A bare QEMU or a flat VMDK on the lost host refuses its stampless domains, which must be started by hand.

**Test.** `tests/guests/test_last_moment_disks.py`.
