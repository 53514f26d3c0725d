# A recovery overlooked a disk from a volume that it could not search (L650)

**Found by.** A reading. It is fixed.

**How it showed.** A host died just after a hot-plug from a volume that the survivor had not mounted, or from a copy of the LUN. The older XML was booted.

**Cause.** The only evidence was [a stamp on the new disk's volume](disk-from-another-volume.md).

**Fix.** The fact is written where the XML is, and first. The hook tells the daemons of its machine which mounts keep a VM's XML. Any other mount's daemon, before it gives that guest a file to write or a socket, has each of those make
`.domains/HOST/NAME.given`, or else refuses. Mounts are told apart by their control sockets, so a copy counts as another. A recovery refuses while the note is there.
The follower looks at the note's inode, waits for libvirt's job, keeps the XML that it dumps then, and removes that inode only.

A review found two gaps by reading, and neither has a test. The follower could keep an XML that had just lost its last disk of a volume, while the daemons still took that volume for one of the VM's.
It now drops a dump if the disks changed meanwhile. And a daemon that had got another control socket was never named to the others, so hot-plugs failed.

**Not chosen.**

- Holding the first write until the follower has the disk. libvirt names a snapshot's or a backup's file only after QEMU has written it, so that would hang.
- Renaming the XML to `.outdated` from the daemon. The follower may be about to write an XML that it dumped earlier.

**Cost.** One empty file for each such open. A hot-plug, block copy or backup to another volume fails while one of the VM's own is fenced, or silent for 30 s. After a hot-plug that fails, a recovery is refused for up to 10 s.
A survivor with an earlier version's hook does not know the note.

**Test.** `tests/guests/test_announced_disks.py`. It plugs in files from a volume that the survivor lacks. Others plug in a socket, or plug while the VM's volume is full or its daemon restarts. A LUN's copy has no test of its own.
