# A peer could delete the disk of a paused VM whose memory had been dumped

**Found by.** An independent test of libvirt.

**How it showed.** After `virsh suspend` and `virsh dump`, `rm` succeeded.

**Cause.** A dump is a migration, after which QEMU has no locks until it runs.

**Fix.** A guest of libvirt's that has let go of all its disks marks them [like a paused arrival](vm-paused-arrival-loses-its-disk-to-a-peer.md). libvirt ends a real source at once.

**Cost.** A source may put two more compare-and-writes on each disk, in the background.

**Test.** `tests/guests/test_disks_of_dumped_guests.py`.
