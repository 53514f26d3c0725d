# One bad page closed the volume after a reboot (D64)

A review of the known bugs found it. The page of the root directory's inode went bad with no host mounted. Every open failed, and the repair left the root with mode 0700.

**Cause.** Inodes were mended only from the memory of running daemons.

**Fix.** A host copies each inode whose name or rights it has changed into that file's attributes, at its next heartbeat and before it unmounts. The copy is proved like one from memory. It costs two commands in the background.

**Test.** `a_site_starts_from_nothing_beside_destroyed_inodes` and `tests/filesystem/test_lost_records.py`.
