# Corner cases that the manual leaves out

**These rules hold in 0.4.** A new user could not follow a manual that stated every rule where it applied: the common case drowned, and the
sentences had been squeezed to fit a budget of words. So the manual now has what an operator acts on, and this entry has the rest, by page.
What loses data or is a bug stays in the manual or in [the known issues](../docs/known-issues.md).

## VMs

These add to [guests.md](../docs/guests.md). The reasons are in [tickets.md](tickets.md), [tickets-on-files.md](tickets-on-files.md),
[tickets-and-managers.md](tickets-and-managers.md), [migration-without-locks.md](migration-without-locks.md) and [restarting-domains.md](restarting-domains.md).

### Sharing an image

- An image that `qemu-nbd` serves is protected from other programs too, but not from VMs, `qemu-io` or another server.
- A VM that is migrated or restored while paused keeps its files from being deleted, and its backing files from being written. If any of its files is written, it is refused.
- If QEMU reopens a renamed image by its old name, and that is now another file, it is refused.

### Tickets

- `atsfs handoff --cancel` withdraws a handoff. The handoffs for a VM's other files do not expire while it is being migrated or restored.
- `atsfs ticket --no-media` leaves out the files that are marked rewritable. To have `--last` or a snapshot's ticket cover backing files, run `atsfs ticket --before-start` before the VM boots, and give what it printed as `--bases`.
- `--from` refuses a host that has two QEMU processes for the image. Name one with `--ticket`.
- `atsfs ticket` refuses a VM that was saved by `background-snapshot` if it has locks or `auto-read-only`, as `-drive` does. Otherwise only a write after that command cancels the ticket.

### With `locking=off`

- During a migration a second QEMU on the same host is kept out. The destination reads all that the source has flushed.
- If two QEMU processes share an image, a saved state of either needs `--unchecked` to be restored. A `cont` after a save or a failed migration needs `--unchecked --process PID`, unless that VM has written since the other's first write.
- A VM's reads of a file that it only reads fail if that file already had a writer.
- QEMU reports no error in UEFI variables to the guest. So a write of those waits for a resume, for space or for the array, and QEMU waits with it.
- A TPM's state file may be on the mount, or exported with `--hold`. Run the first `swtpm_setup` on the mount, since it may replace the file. A migration within one host needs an export for each swtpm.
- A TPM whose state is a directory on a volume fails after a takeover, until its VM is started again.

### File exports

- An export follows a rename of its image. Its file must not be on a volume, and only swtpm can map it into memory.
- atsfs's commands take the image's own path. If the image is deleted, run `atsfs unexport /srv/vms --file PATH`.
- In libvirt's XML, a file export takes `owner` only if it is read-only.

### Socket exports

- An image that begins like a container format is accepted if a VM on a socket export wrote that. A copy or clone needs `--raw` again.
- The destination of a paused VM also waits for the takeover of an unresponsive source.
- After `loadvm`, the VM is refused if it has written since `savevm`. For `--snapshot`, pause or save the VM, and take the snapshot before it runs again.
- A guest with no driver for the disk, as during a boot, carries no ticket, and is treated like a VM on the mount. If it has never used the disk, or comes by `-loadvm`, it needs `--unchecked`.
- The VM's memory may be at most twice the host's memory and swap, and at most 8 TiB.
- Rings must be split, with up to 1,024 entries. The ticket travels in the length fields of two old used entries, which Linux and SeaBIOS ignore.
- The socket's name may have 82 bytes. Only root may own a symbolic link in its path.
- After a restart of the daemon, the export comes back dead only if the host was taken over, somebody else has written the image or has its lease, the run directory was damaged, or the LUN may be a copy or rolled back.
- A VM that outlives its export is refused on that host until it resets the disk.
- After `systemctl stop` and `start`, QEMU must reconnect, which 7.2 does badly. A migration that switches over meanwhile is refused. A VM that reconnects while paused hangs at its next disconnection, so migrate it first.

### Resuming

- `atsfs can-migrate IMAGE` says whether a VM must be resumed first.
- If a VM on qcow2 is fenced in its switchover, QEMU's monitor may hang until the resume.
- A refused VM stays refused even if it opens the image again.

### libvirt's hook

- It keeps tickets in the VM's metadata, and refuses stale memory before any is copied. Reverts, block jobs, hot-plugging, NVRAM and migrations from other storage need no command.
- It refuses a revert to memory whose snapshot lacks a disk.
- It refuses a migration within a second of the VM's start, of its getting its first disk on a volume, or of a block job beneath an overlay on other storage.
- These also need `--unchecked`: a restore from a file that root cannot read, and a migration onto a copy in the same volume.
- A console log on a volume gets `append='on'` in a migration.
- A VM is `paused` if an error or an operator has paused it, or it has yet to run.
- A recovery also refuses if only some disks are as the XML's host left them. A VM gets its first disk from another volume only if its present volumes can record that.

## The daemon and its commands

These add to [operations.md](../docs/operations.md). The reasons are in [keeper.md](keeper.md), [consistent-copies.md](consistent-copies.md) and [tenants-apart.md](tenants-apart.md).

- With timed fencing, `format --force` first waits for old writes to land.
- A mount under a live host's name is refused. The systemd unit sets `wait-for-lun` itself.
- `atsfs cp --force` keeps the old file's owner, its mode and, if root copies, its I/O limit. Outside a volume it cannot stop a program from opening the old file at the last moment. If it sees that, it fails and keeps the old file, perhaps as `atsfs-replaced-*`.
- With over 1,000 files, the count of them in `status` can be half an hour old.
- While the daemon restarts, no other host can take its leases, except with timed fencing when every heartbeat slot is in use.
- The helpers are `atsfs-answers`, `atsfs-fd-proxy`, `atsfs-memory` and `atsfs-warden`. Each connected socket export also has an `atsfs-rings`, which maps the VM's memory. If that is killed, another follows in a second. It counts against QEMU's cgroup if the daemon is root, sees that QEMU, and may write to version 2 of `/sys/fs/cgroup`.
- Converting a volume waits one grace period for hosts that have crashed, and takes them over.

## Backups

These add to [backups.md](../docs/backups.md) and [moving.md](../docs/moving.md). The reasons are in [backing-up-a-fleet.md](backing-up-a-fleet.md), [receiving.md](receiving.md) and [moving-images.md](moving-images.md).

- Each host's timer runs `atsfs backup join` every minute, which also begins the daily runs. A VM that is shut off is known once its host's timer has fired.
- Once a job has used a destination, an empty directory in its place is refused.
- A dead host's part is done once it has been taken over, so those few disks may be backed up twice.
- A VM's disks outside the job's directory are included. A VM with disks on two volumes and no agent is paused for the snapshots. A freeze ends even if the command is killed.
- A file under 1 MiB is copied whole, and keeps no snapshot. Names that begin with `.atsfs-` are left out. Backups stay incremental after a rename.
- Clones stay thin, unless their origin was deleted before their first backup.
- `--keep` goes by the local calendar. Where two jobs bring a disk to one destination, each prunes its own backups.
- A backup that fails `verify` counts as overdue. `run --full` sends whole disks.
- Restoring a directory also brings back what had been deleted from it, and restores the other files if one backup is damaged. Each file changes in one step. `--force` keeps the file's owner, mode and attributes. With `--as`, the XML omits disks that were left out.
- A real file called `IMAGE@NAME` hides the snapshot, so `atsfs cp`, `clone` and `receive` make none. A deleted snapshot gives `ESTALE` even if another takes its name.
- `diff` takes its snapshots in either order, across a rollback, and also a clone's origin. It and `snapshot list` need root.
- During `receive` on a volume, readers see the old content and nobody can write. Once the stream has arrived, resizes and snapshot commands wait or fail. The snapshot keeps the time at which it was taken. If the image has changed since an incremental stream's base, roll it back to that. Until `atsfs upgrade`, a stream that changes an image's size is refused.
- Elsewhere, `receive` notes the stream in the attribute `user.atsfs.received`. A full stream makes a new file, which gets the old one's name, owner, mode and attributes. So does any stream for a file with hard links, whose other names keep the old content.
- An incremental stream is kept beside the file, and space for its changes is reserved. The next `receive` reads a `.receiving` file whole, and finishes it unless it has been edited or has no checksum. The first incremental stream after a full one reads the file whole too.
- For a clone's stream outside a volume, the origin's copy must still hold that snapshot.
- If you name a file or a VM to `atsfs move` and any of it is refused, nothing is copied.
- During a move, `snapshot create -r` takes the image and its overlay as a pair, and both stay behind until that snapshot is deleted.
- If the host dies within a second of one of a move's two switches, or of the mirror's start, the VM's recovery refuses and says what to do.

## Snapshots

These add to [snapshots.md](../docs/snapshots.md). The reasons are in [commands-once.md](commands-once.md), [packing.md](packing.md) and [merging-down.md](merging-down.md).

- The daemon's owner may run the commands too. They are quickest on the VM's own host. A name cannot begin with `-`.
- A snapshot is no change to the image, so a saved or fenced VM can still continue.
- A command goes on through a migration, a restart of the daemon or a fence, and takes effect only once. It never touches a later snapshot of the same name, and never rolls back what was written after its first effect. If it cannot tell whether it has taken effect, it says so and fails.
- A rollback is refused while the image is locked on any host. An interrupted one leaves the old content or the new, perhaps with zeros at its end. Memory that was saved with the snapshot can be restored only until the image is next written.
- A deleted origin counts among its image's 64 snapshots. `flatten` also covers the clone's snapshots, and copies no blocks of zeros.
- A fenced host's use of a snapshot lasts until it has been back for half a minute, and can count again if that host dies later.
- Once a volume has had a snapshot, `fallocate` is refused in its last 2%.
- Changes of up to 256 KiB over older data are packed. A shared block comes back once all of it is unused, which can wait for the next snapshot or deletion.
- Deleting the newest snapshot copies up to a MiB for each block written since. Deleting any other copies only what has changed.

## Quotas and limits

These add to [tenants.md](../docs/tenants.md). The reasons are in [quotas.md](quotas.md), [limits.md](limits.md) and [scheduler.md](scheduler.md).

- A host can exceed a quota by two credits. A credit is a quarter of what is left, but at least 16 MiB and at most 1 GiB.
- An `fallocate` that does not fit takes nothing. A file that is open and has no name counts only on its own host.
- A deleted image that its clones keep counts once where they are, unless it lay in a directory elsewhere that still exists.
- Background work is freeing, flattening, reads of snapshots, `atsfs cp`, `atsfs receive`, and any I/O through a descriptor with both `O_NOATIME` and `O_NONBLOCK`.
- For weights and limits the nearest directory counts. Each host tells the others only of its ten busiest totals and weights.
- A limit counts everybody who uses the image on a host. Its owner cannot change it, and only root can replace that image. The latencies in `atsfs top` include the wait for a limit only on the mount.
- In `atsfs why`, an export's requests queue inside the guest, so `limit` and `share` recur for each request that is ahead. `status` warns when most of a host's small commands take over 25 ms.
- A host's clones share 256 MiB of cached template.
- `atsfs can-migrate --from` refuses on a drained host. The warning about a dead host also ends when another host joins in its heartbeat slot.
- With over 50 dead hosts that had snapshots in use, a mount can be refused until they are forgotten. `atsfs host forget` takes a URL too.
- Under Proxmox, a qcow2 image from `pvesm alloc` is not preallocated, and is listed with the size of its file. A migration fails at its start unless the source has the disks' leases.

## The mount

These add to [filesystem.md](../docs/filesystem.md). The reasons are in [appends.md](appends.md), [locks.md](locks.md) and [request-memory.md](request-memory.md).

- A change of a name or an attribute can fail with `EIO`, made or not, if a restart or a race hides its outcome and the file's [receipts](../docs/format.md#receipts) have run out. They run out if more than seven other hosts changed that file meanwhile, or one did and its extended attributes exceed 300 bytes, or this daemon has made a later change to it. A plain `setxattr`, `chmod`, `chown` or `utimes` whose reply was lost is then repeated, so another host may see it twice.
- If the host is taken over during a restart of the daemon, an unfinished change fails with `EIO`. A call that is in flight when the mount ends gets `ECONNABORTED`.
- `RENAME_NOREPLACE` works. Through a descriptor with `O_APPEND`, a write that would leave a gap gets `EINVAL`. `copy_file_range` copies the data and keeps holes.
- Extended attributes may be `user.`, `trusted.` or `security.`, and too many give `ENOSPC`. Reading an unset SELinux label gives `EOPNOTSUPP`.
- The mount is `nosuid`, and a write does not clear a set-user-id bit. `df` counts no inodes.
- A daemon in its own PID namespace cannot see callers' capabilities or supplementary groups, so it refuses what depends on those, except to root. It lets them open a file to read and write only after `atsfs handoff FILE --here --unchecked`.
- Once another host has written a file, a VM's old writable descriptor gets `EBUSY` for reads too.
- `F_GETLK` gives a process id of 0 for another host. `atsfs inspect MOUNTPOINT locks FILE` shows the hosts. `close()` does not wait for an open-file-description lock to end either.
- A file has room for 17 different locked ranges among 3 hosts, 6 among 48, and 3 among 64. A user other than root may have 1,024 locks on each host.
- An exclusive lock of just one of QEMU's bytes may fail with `ENOLCK`. A shared lock of byte 101 takes the lease for writing, and one of 201 without 101 takes a reader lease. Both fail with `EAGAIN` if they cannot get it. They also fail if the file's size has changed since QEMU asked for it, and that QEMU must be started again.
- If a full thin array may have stored a file's new size although the write failed, the error is `EIO`. A VM gets `ENOSPC` even then, so that it pauses.
- The memory for waiting requests is never exceeded by more than an eighth.
- After another host's resize, a write gets `EBUSY` if the file has shrunk or the mount is overloaded. QEMU gets only `EINTR`. Asynchronous reads and `copy_file_range` see a file's growth at once after `fstat`.
- Before Linux 6.2, the kernel runs every synchronous write alone on its file.
