# A recovery overlooked a disk that had just come from another volume

**Found by.** A reading. It was half of known issue L170.

**How it showed.** A host was lost just after a hot-plug from a volume that the domain had not used, and the older XML was booted.

**Cause.** A recovery looked for its guest's stamp only on the volumes that the XML named.

**Fix.** It searches every volume that root has mounted. It counts files that the host has lost there, and those that it still holds, since it may have lost only one array.
If a volume does not know the host's name, all its hosts are searched. A copy of one of the domain's own LUNs is left out, since it has every stamp.

**What remains** is a disk from other storage. One from such a copy, or from a volume that the recovering host has not mounted, [is now announced](disk-from-an-unsearched-volume.md). These ways to announce it first were considered, and none was built:

- libvirt calls no hook for a hot-plug, and saves its status only once the guest has the disk. A quicker follower would only narrow the gap.
- Its lock driver is called in time, but only if `qemu.conf` names one, and that replaces the operator's own.
- The daemon could list QEMU's descriptors before each write. That costs a walk of `/proc` for each, and misses a guest that writes only the new disk.

**Cost.** Each recovery lists each other volume twice. While one of them cannot be read, recoveries fail and name it, and `atsfs-restart@` tries again.

**Test.** `tests/guests/test_disks_from_other_volumes.py`.
