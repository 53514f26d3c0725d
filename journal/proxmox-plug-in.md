# The plug-in for Proxmox VE

Proxmox's QEMU takes no locks, and its storage API tells a plug-in nothing of migrations or saved memory. The daemon refuses a guest that brings
memory unless somebody has said why it fits. So the plug-in's work is to recognise each kind of start, and whatever it misses is refused.

## How each start is recognised

| Call | Sign | What the daemon is told |
|---|---|---|
| A start | the hint `plugin-may-deactivate-volume`, which only a start passes | `--boot`: no other live host may hold the disk |
| A migration | `PVE_MIGRATED_FROM` | `--from` that node |
| A migration from other storage | the same, and this task allocated the disk | `--unchecked` |
| A start after a rollback | none: it looks like a boot. The rollback leaves a note on the image | `--snapshot`, whose failure is ignored |
| A wake | the VM's `vmstate` is the one in the note | `--ticket` |
| A hot-plug, a mirror's target, a fleecing image | the VM runs here, and the disk has no export | `--unchecked` |

## Choices and wrong guesses

- **Exports are made in `activate_volume`, and `path` returns them.** A first probe made them in `qemu_blockdev_options`. But `qm showcmd` calls that, and
  machine types before 10.0 never do. Windows VMs keep their machine type, so they would have had no held requests.
- **An export's name has its image's inode.** An export follows a rename, so one that was left behind could have served another VM's disk.
- **`--from` names the node, and not any holder.** With any holder, a migration of a guest whose disk has been taken would be vouched for by its rival.
- **`--unchecked --process` does not work for a hot-plug.** The process must have the image open already.
- **Only raw is offered.** Then a TPM's state and fleecing images are raw too.
- **Hibernation has two paths.** `ticket --last` at the deactivation alone would do, but that is a separate task which a quick wake can overtake. So it is
  used only when the memory goes to other storage, where no earlier call comes.
- **Streams are our own.** For 256 MiB at 1 ms, Proxmox's `dd` exported 1.0 MB/s and imported 1.6 MB/s. In whole blocks the commands took 3.0 s and 8.0 s,
  of which about 1.5 s is Perl starting. Each was run once, on a machine at load 60 to 80, and with no read-ahead in the daemon.
- **The package's test first made a Debian root,** which took 125 s, and passed. An overlay of the machine's own takes 11 s.

## A snapshot's disks were ahead of its memory

We had read that the guest is stopped for all calls of `volume_snapshot`. That holds only without memory. With it, `process_savevm_finalize` starts the guest
again, and qemu-server polls once a second before it snapshots the disks. The first guest that checked its data found 8 blocks from its own future after a rollback.
On Proxmox's `local` storage with qcow2, and no atsfs, two rollbacks gave 13 and 17. So the fault is not ours, but our ticket vouched for it.

| Option | Outcome |
|---|---|
| Leave it, as all other storage does | A wrong answer, with our word for it |
| Refuse the memory if the disks have changed | No busy guest could ever be rolled back with its memory |
| Throttle writes during the save | The first write of an idle guest passes a throttle. Not built |
| Have the daemon snapshot the disks when QEMU truncates the state, which it does while the guest is stopped | It would be exact, with no longer pause, but needs a new mechanism in the daemon. Not built |
| Pause the guest from the state's activation to its deactivation | Chosen. No wrong block in any later rollback. The pause lasts as long as the save |

`cont` then failed: a guest that is saved while paused stays in `finish-migrate`, on `local` storage too. Only the end of a migration leaves that state, so the plug-in
migrates the paused guest to `/dev/null` first. If the memory goes to other storage no call comes in time, and the snapshot is refused.

## The runs

[The page](../docs/proxmox.md#what-was-run) says what was real. The array had 1 ms, and the machine was at load 35 to 130, so the times are upper bounds.
One option of `swtpm_setup` that 0.7.1 lacks was taken out of qemu-server. Each guest was an emulated Linux that wrote numbered blocks in a ring, with `O_DIRECT` and `O_DSYNC`.
After each write it checked the block before it and the oldest, and at a boot all of them. One with a TPM also incremented and checked a counter there.

| Run | Result |
|---|---|
| 102 migrations round three nodes: 34 each of a VM with a TPM and cloud-init, one with four disks (one unwritten, one read-only), and one of machine type 9.2 | All succeeded. 24,000 writes and 1,325 counts, none wrong, no error |
| `atsfs evict` of the node with those three | The service resumed the three QEMUs and swtpm. None wrong, no error |
| Snapshots with and without memory, rollback, hibernation to the volume and to `local` | Right, after the fix above |
| Full and linked clones of a snapshot; linked clones of a template that was then destroyed | Each that was booted had the right blocks and count |
| Backup with fleecing, of a stopped VM and of a template; restore | The restored VM booted with the right blocks |
| Hot-plug and removal, resize, a live move to `local` and back, a live full clone, a migration from `local`, two of a paused VM, a disk given to another VM, `qm cloudinit update` | All succeeded |
| q35 with UEFI, a TPM and an I/O thread, but no system: migrations, a snapshot with memory, rollback | All succeeded |
| An empty qcow2 of 8 TiB | 1.9 s |
| A node with two HA VMs is killed | Both ran elsewhere after 153 s, with every write and count that they had reported. While it was down each migrated twice, and one was rolled back with its memory |

Then the daemons were restarted under the guests into a build with the early answer, and `atsfs upgrade` switched that on.

| Run | Result |
|---|---|
| The 102 migrations again, an eviction, and a snapshot with memory and its rollback | All succeeded. None wrong, no error |
| A node is evicted while its service is stopped, and its VM is started on another | The service then ended the old QEMU, and the VM migrated back. The idle export had stayed, since Proxmox cleans up no VM that has moved |
| A cancelled migration; a wake on another node | The guest went on, and the cancelled target kept no export |
| `PVE_MIGRATED_FROM` renamed in qemu-server; a snapshot whose memory goes to `local` | Both were refused, and the guest went on |
| 6,050 disks, nearly all empty, three runs at load 99 | Allocating took 0.20 to 0.23 s, and cloning 0.31 to 0.55 s. `vdisk_list` took 2.68 to 2.93 s, and `atsfs ls` alone 2.0 to 2.4 s. The whole command `pvesm list` took 4.7 to 5.0 s |
| The same while a peer was creating them | 0.33 to 0.44 s, 0.42 to 0.48 s, and 2.98 to 3.17 s, which misses the aim of 3 s |
| `atsfs check` at the end | Consistent |

The only errors that any guest counted were 109 writes to a disk that had been unplugged under it.

For 30 s after a rollback, Proxmox's `qm cleanup` holds the VM's lock, on `local` storage too. `qmeventd` ended by itself on the nodes, for a reason that was not found, and was started again.
