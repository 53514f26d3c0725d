# A shared lock of byte 100 met no exclusive lock on another host

Broken: that locks exclude across hosts as on one. Fixed; for a guest's, see the end. Found by the review of c8361e0.

**How it showed.** One host had a shared lock of byte 100, and another an exclusive lock of the whole file, in either order.

**Cause.** Each shared lock of just one of QEMU's bytes stayed out of the lock record, and only bytes 101 and 201 take a lease.

**Fix.** `showing_of` (src/fuse/qemu_locks.cc) tells three cases apart. A program that shows no sign of being QEMU gets an ordinary lock. One that may be
QEMU, as its tools are, has the lock entered in the record, but takes no turns by it: the lock stays in the host's table through a fence, and the resume
enters it again. A system emulator, known by its executable, is as before.

That last case stayed open. The mechanism would serve it, by one condition. But every guest shares byte 100 of its backing files, and the record has room for 64 of a
volume's 256 hosts: on the next, the guest or libvirt's own lock would fail. Leaving the record while a lease stands for the lock would put compare-and-writes, which
can fail, into a migration's downtime, where QEMU aborts at a failed lock. What is left does no harm to data: such a guest must take a lease before it runs, and
the exclusive lock refuses that.

That condition was then built. It closed the case. But when the array refused a write of the lock record, as a full thin one may, an ordinary migration completed
and its target could not use its disk. It was undone. Byte 100 is locked first, so nothing shows then whether a lease will follow.

The case is narrower than we had said. QEMU 7.2 and 10.0 hold no lock at all while they wait for a migration, or after one. So the known issue's test, which used
a waiting target, showed nothing, and failed even with that condition. It now uses `force-share=on`, and first checks that the same lock is refused on the guest's own host.

**Test.** In `tests/filesystem/test_locks.py`, `test_a_shared_lock_of_a_byte_with_no_lease_meets_a_peers_exclusive_lock` and
`test_a_lock_of_byte_100_outlasts_a_restart_and_a_resume` are granted both locks without the fix.

**Cost.** A read and a compare-and-write for each such lock, and a compare-and-write for its unlock: some 13 commands for each image that `qemu-img` opens, and more at a
restart or a resume. These locks can now get `ENOLCK` at the record's limits. While the array refuses all writes they get `ENOSPC`, so even `qemu-img convert -U` fails. An ordinary program that holds one is not resumed. The saved state has changed.

**Attacks.** QEMU's tools opened one backing file on 48 hosts at once, 384 times with no failure. A guest was migrated 24 times, with 12 restarts, beside such tools on
every host. `qemu-nbd` outlasted three restarts and resumes. Two further costs were found. While the array refuses every write, as a full thin one may, even
`qemu-img convert -U` cannot open an image, which it could before. And if a restart cannot read the lock record, `qemu-nbd` gets `EIO` until it is resumed.

**A guest's locks, at the second attempt.** QEMU tests for others' locks only once it has taken all of its own. So that test, and not the lock of byte 100, is
when a guest's locks with no lease enter the record, and it is where a peer's exclusive lock refuses the guest. A qcow2 image is taken up in two rounds, of
which the first has only byte 100. A ticket, or a descriptor that may write, shows that the second will come, so a guest's own disks add no write of the record to a
migration. A qcow2 backing file adds a read and a write. If the array refuses that write, or the record is full, a reader lease stands in, which such a
file is about to take anyway. Once a second the daemon takes out the locks that have got a lease, and enters any that it has passed over.
So for up to a second a peer does not see a lock with no lease if its descriptor may write, if its guest has a ticket for the image, or if its program never tests.
The tests are in `tests/filesystem/test_trust_in_qemu.py`.
