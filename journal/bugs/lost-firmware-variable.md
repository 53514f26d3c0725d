# A UEFI variable was confirmed and lost

Found by an independent test of clients.

**How it showed.** A guest set a variable while its host was fenced. Its flash said that it was done, the guest was resumed, and the file never got those bytes. A full array did the same.

**Cause.** QEMU only logs a failed write to a flash, and goes on from its own copy. We had assumed that a guest sees each failed write, or that QEMU repeats it.

**Fix.** Such a write waits: for the resume, for space, or for the array. Only a failed write to a file of at most 65 MiB asks whether it is a flash's. QEMU's command line says so, by the file's path.
For a file that is not named there, as through a link or an export, a child follows each flash's path as QEMU would, and compares inodes. That was L371.
If no path leads to it any more, it counts if QEMU has a flash and the file is raw and has at most 4 MiB.
At first a qcow2 file counted too, and an independent test showed that a new overlay then hung at a quota. While the command line cannot be read, or a path followed, the write waits too.

**Not chosen.** Going by the size alone would keep guests with small disks or new overlays from pausing at `ENOSPC`. A word from the hook would not cover Proxmox or a bare QEMU.

**Cost.** QEMU's monitor does not answer while the write waits, and only `SIGKILL` ends it. A write that succeeds pays nothing.

**Test.** `tests/guests/test_firmware_variables.py`.
