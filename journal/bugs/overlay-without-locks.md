# An overlay with no locks had its backing image changed beneath it

Broken: that a backing image is written by nobody while it is read. Fixed in part. Found by the review of c8361e0.

**How it showed.** A second guest wrote the base of a running overlay. And a guest was resumed beneath an overlay that lay on
another filesystem.

**Cause.** Only QEMU's lock of byte 201 took a reader lease.

**Fix.** The daemon takes that lock for a guest that opens a file only to read, and gives it up when the guest opens the file
to write or takes a lock of its own. A target opens its own disk to read too, so it gets the lock only if the file has a
reader, as its source's backing image has.

At its open, a restored guest cannot be told from a target, nor a disk that a snapshot has made read-only from one that a
switchover has. So those are locked before the first change through any other opening of that guest, which shows that it runs.
No later change would do: a source may write one disk as it gives up another. Nor would a read, which QEMU also makes of a
disk that it has given up. A file that a handoff names this host for is left alone, since a target may be copying another disk in.
If the first write overtakes the close of the old descriptor, the base goes without.

What remains, and has no fix: a file that has a writer at the open. Take a guest that opens it only to read, with no locks, and
reads it while its writer goes on. With an overlay above, that is the bug. With none, it is a backup appliance that has a running
guest's disk attached; and libguestfs has one, which it throws away. Both must work. Each makes the same open and
reads, and may write another file of the volume. The link between the two files is only in QEMU's memory: the overlay's header need
not name it, and libvirt passes it over the monitor. So whatever refuses the first refuses the others. To stop the writer
instead would let any reader take the disk from a running guest.

The narrowest such refusal was built: of a booted guest that opens one file of the volume to write while another, which it only reads, has a writer. The
overlay then did not start. Nor did an appliance with its own disk on the volume and a running guest's attached. It was undone.

**Test.** `test_an_overlay_without_locks_keeps_writers_off_its_backing_image` and the one after it fail on the programs of
798fa8f, and the two `test_so_does_one` tests on those of 6366beb.
`test_an_overlay_without_locks_does_not_start_on_a_running_guests_disk` is expected to fail.

**Cost.** Two compare-and-writes for each such open, also when QEMU only probes its own disk at its start. An ISO or a
cloud-init image cannot be rewritten in place under a running guest, just as with locks. Nor can another host
delete or replace one: it gets `EBUSY`, where 798fa8f let it, and left the guest with `ESTALE`. That is kept, since a reader lease
cannot tell an ISO from a backing image. A first write waits for those locks, and for 2 s if a writer has come unseen.

**Attacks.** Linked clones with a shared ISO on three hosts outlasted a restart, a resume, a host's death, four migrations
and a restore. But a target with `-drive` locked its own disk if a backup was reading it as it started, and its source's
first write then failed ([fixed](target-locks-its-source-out.md)). And another host can no longer delete or replace an ISO that such a guest has open.
The lock at a first write held when the write came at once, and for an overlay that QEMU had formatted with `auto-read-only`. But a peer could
write the base after `blockdev-snapshot-sync`, whose overlay takes locks, and after `blockdev-create` without that option, which is the first change ([fixed](snapshot-leaves-the-base-unlocked.md)).
