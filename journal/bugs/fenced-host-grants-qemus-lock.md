# A fenced host granted QEMU's lock from memory

Broken: P3. Fixed. Found by the review of c8361e0.

**How it showed.** An evicted holder of byte 101 locked it again while another host held it, and `F_GETLK` said that it was
free.

**Cause.** A lock that changed no lease was answered from the table.

**Fix.** A lock or a test of those bytes now needs a host that is known to be alive, and an unlock on a fenced descriptor
fails. A guest is excused where QEMU cannot bear an error: it aborts if it cannot take and test its other bytes after a
failed migration, and after a failed unlock it would write without locking again. No such answer gives it a lease.

**Test.** `test_a_fenced_descriptor_cannot_take_qemus_lock_again`. It fails on the programs of 798fa8f.

**Cost.** A read, if the heartbeat is overdue.

**Attacks.** QEMU was fenced and resumed, and then migrated, with `-drive` and `-blockdev`. None aborted or lost its disk.
Other programs' locks were not tried.
