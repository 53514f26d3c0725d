# An overlay with no locks had its backing image changed beneath it

Broken: that a backing image is written by nobody while it is read. Fixed in part. Found by the review of c8361e0.

**How it showed.** A second guest wrote the base of a running overlay. And a guest was resumed beneath an overlay that lay on
another filesystem.

**Cause.** Only QEMU's lock of byte 201 took a reader lease.

**Fix.** The daemon takes that lock for a guest that opens a file only to read, and gives it up when the guest opens the file
to write or takes a lock of its own. A target opens its own disk to read too, so it gets the lock only if the file has a
reader, as its source's backing image has.

What remains: a file that has a writer at the open. Refusing it would fail libguestfs on a running guest, and a guest that
`-drive` starts again within its old host's grace. A restored guest cannot be told from a target, nor a disk that a snapshot
has made read-only from one that a switchover has.

**Test.** `test_an_overlay_without_locks_keeps_writers_off_its_backing_image` and the two after it. They fail on the programs
of 798fa8f. `test_an_overlay_without_locks_does_not_start_on_a_running_guests_disk` is expected to fail.

**Cost.** Two compare-and-writes for each such open, also when QEMU only probes its own disk at its start. An ISO or a
cloud-init image cannot be rewritten in place under a running guest, just as with locks. Nor can another host
delete or replace one: it gets `EBUSY`, where 798fa8f let it, and left the guest with `ESTALE`. That is kept, since a reader lease
cannot tell an ISO from a backing image.

**Attacks.** Linked clones with a shared ISO on three hosts outlasted a restart, a resume, a host's death, four migrations
and a restore. But a target with `-drive` locked its own disk if a backup was reading it as it started, and its source's
first write then failed ([fixed](target-locks-its-source-out.md)). And another host can no longer delete or replace an ISO that such a guest has open.
