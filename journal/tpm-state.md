# swtpm is a guest

## The problem

Proxmox keeps a TPM's state in a raw volume. swtpm maps that shared, and the kernel refuses a shared mapping of a file with
`direct_io` (`ENODEV`), so such a VM did not start. In a migration the target's swtpm gets the state from QEMU and saves it at once,
in the switchover, while the source's still has the file. That write got `EBUSY`, and Proxmox reported success.

## The options

| | Starts | Migrates | |
|---|---|---|---|
| qcow2, behind Proxmox's qemu-storage-daemon | yes | no | It was run earlier. The daemon is a tool, so it can show no ticket. |
| A loop device | yes | no | It was run earlier. Its opener has ended, so there is no process to hold a ticket or to resume. |
| `FUSE_DIRECT_IO_ALLOW_MMAP` | yes | no | Not built. It is for a whole mount, so SQLite's WAL would then seem to work across hosts. |
| A cached opening for swtpm alone, which counts as a guest with no locks | yes | yes | Chosen. |

The last needs no new rule. swtpm's open begins a hold, `--from` gives the target the source's ticket, and its first write makes the
source let go. A source that was left can still be asked to save, and is refused while its target holds the state or once it has changed it.

Nothing on swtpm's command line says that it is a target. At first it brought memory if a word was left for its file, and booted otherwise. [That lost data](bugs/a-stale-restore-overwrote-a-tpm.md), so it is now judged by its QEMU.
Only a file that it opens to read and write counts, so libvirt's directories of state are served as before.

On the mount its pages expire like any others. On an export they stay, since they are its memory and nobody else may fill that cache.
With `--hold`, a save waits out a takeover.

## What we got wrong

- We meant to run `swtpm_setup` on the export. Version 0.7.1 unlinks a blank regular file and makes it anew, and an export is a mountpoint.
  So the first set-up runs on the mount.
- We thought of answering a target's write without the lease if it changes no byte, so that a migration could still fail after it.
  But then the source could write between the target's pages, and the target's cache would hide that. We took D101 for the price.
  That was a false choice: the write can begin the target's hold, which keeps the source out, and still change nothing. In three migrations no byte differed.
  So the source's ticket stays good, and a TPM is judged by its ticket although it has let go. It can save again once the target's swtpm has ended.
  The cost is that of any guest with a ticket: a left source that saves while its target is fenced takes the state from it.

The tests drive a real TPM's counter through QEMU's registers, and read it back after migrations, a restart, a takeover and a death.
