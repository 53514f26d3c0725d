# A test of the new refusals of 0.4

Somebody who wrote none of the code tested the cures of [L196](../bugs/observers-name-was-not-cleared.md), [L330](../bugs/reader-needed-no-ticket.md) and [L370](../bugs/unstamped-saves-passed.md).
There were two questions: is rightful work now refused, and does stale memory still get through?
The runs used real daemons, QEMU 7.2, libvirt 9.0, the Proxmox plug-in with its stand-ins, the simulated array, and the real programs of 0.3.2. The last code that was run is f0a20440.

## Stale memory that got through

| Case | Outcome |
|---|---|
| `virsh snapshot-revert` to an internal snapshot, after its base had changed. The known issue was listed as not affecting libvirt. | Cured at the third attempt. The first missed every base that libvirt finds by itself. The second looked for `-loadvm`, which libvirt has dropped since its commit ec8be9ac. The third passes on 9.0, from a VM that runs or is shut off. No later libvirt was run. |
| Proxmox: a read-only disk with a neighbour's ID changed while the VM was hibernated on other storage. | Cured. |
| Proxmox: the base of a read-only overlay changed after a rollback. | Cured. |
| Proxmox: a VM is fenced, its shared read-only disk changes, a neighbour boots on it, and the first is hibernated and woken. | **Open,** in L331. The test ends QEMU in place of a real hibernation. |
| A save of 0.3.2 on a changed base. One attempt to cure the first refusal below would have let this in. | Refused by modification times, also at a second and third try. That is weaker than a ticket, as L370 says. |

## Rightful work that was refused

| Case | Outcome |
|---|---|
| Every managed save of 0.3.2 whose VM has a backing file on the volume. | Cured, if the VM wrote a disk after the base's last change. |
| Every save between installing 0.4 and reloading a daemon of 0.3.2, as in an upgrade by a reboot. | Cured. |
| Every save of an overlay on other storage whose base is `IMAGE@NAME`. It got no stamp. | Cured. |
| Without libvirt, a migration or restore whose command line opens such a base before its overlay. | Cured. |
| A save on a block device, or one that looks a minute old when QEMU ends. | Found by reading. The code was changed, and we ran neither. |
| The first mount of a host that is upgraded by a reboot, on an array that admits the names which the manual of 0.3.2 gave. All four kinds of simulated array refuse. After a reload, a fenced host rejoins on three kinds, and not where one key serves a name at all portals. | Stays, by design. The changelog and the table of names now say so. |
| Proxmox: the migration of a VM that booted under 0.3, and has a read-only disk but writes nothing on that volume. | Stays. The changelog says to restart it. |
| Without libvirt, a new ISO or read-only disk for a VM that has arrived and writes nothing on that volume. | Stays, and is in the manual. |
| Proxmox: the wake or migration of such a VM, if its read-only disk has the ID of a VM that does not use it. | Stays. |

## What held

- **Saves** of a VM that was created or restored paused, was resumed after a takeover, had a snapshot of memory, or had outlived its daemon or libvirtd. Also with bzip2 and xz, through a link, on the volume, with `--bypass-cache`, and restored on another host.
- **Two migrations and three restores in a row,** with an ISO, a changed medium, a read-only disk (also hot-plugged, or exported) or firmware on the volume. The VM's own disk was there or elsewhere. A changed read-only disk was refused each time.
- **A base or read-only disk on a second volume,** with both daemons killed just before the save or the restore, or the host dead after the save. The good memory ran, and the stale memory was refused.
- **Live migration between 0.3.2 and 0.4,** both ways, with a base, a read-only disk and an ISO. Also a save of 0.3.2 on a read-only socket.
- **Proxmox:** an ISO that nobody had declared, a new medium after a migration, wake or rollback, and an overlay that was rolled back and then hibernated.

Three saves failed for reasons of QEMU 7.2, which cannot save a paused VM after a migration, a dump or a snapshot of memory. Once libvirtd crashed while it probed QEMU's processors, and that case (an ISO, with the disk on the volume) was not repeated as such.

## The proofs

- **L370, a later XML:** not refuted.
- **L370, the bases of an earlier release's save:** refuted. The two histories do not leave the same volume, since in only one is the base newer than the overlay. The cure above uses that.
- **L331, the monitor's `loadvm`:** not refuted. The part about `-loadvm` without locks is a choice, and says so.

## Changed tests

These are the changes from 8b885b15 to 4d307e3f. The stored volumes of 0.4 were made again from a later commit, before any release had them. The simulated array did not change.

| Change | Verdict |
|---|---|
| `test_bases_in_tickets.py` accepts either of two reasons for a renamed base. | The refusal is asserted as before. The reason is looser: with the old text alone, three of its four cases fail, since the new rule refuses first. |
| `test_restore_with_xml.py` drops the case of an edited save with no stamp, and no longer retries until two marks differ. | Stricter. That save is now refused. |
| `test_bases_of_arrivals.py`, `test_managed_guests.py` and `test_bases_in_tickets.py` give a word or declare a medium first. | As strict, and their good cases still run. Each added step is one that users without libvirt now need too. |
| `test_refusals.py`, `test_initiator_names.py`, `test_renumbered_groups.py` and `test_commands_late_writes.py` clear the observer's name, or admit one more. | As strict, with the same remark. |
| `test_bases_under_libvirt.py` turns a known issue into an assertion. | Stricter. |
| `test_arriving_readers.py` sends no memory to a QEMU that has ended, and ends refused ones. `test_save_headers.py` follows a renamed field. | As strict. |
| The manual's budgets | A few pages may grow, most must shrink, and the total has a new limit. |
| The benchmarks | No target was lowered. Only the first night of backups, which is not judged, has more workers. |
| The two corrected judges of the promise checker | They give the right answer to all ten made-up histories, where the old ones got three wrong. Each excuses only what it must: a plain writer's refusal beside a guest, and a peer's write to a page of slots while that is being mended. |

## Space, maps and the cluster

We read the changes since 74c6d2d4, and found no way to give a block two owners or to lose a flushed write. We ran nothing for this.

- The pool and the claimer change only how many regions are claimed, and when a full volume is reported. A region is still given back only while it is idle, and the larger claim stays below the level at which regions count as surplus.
- The earlier read-ahead of a map uses the loads that a miss already used.
- A batch of zeroings counts as done only if every command succeeded, a flush followed, and no path was disturbed meanwhile. Otherwise each is sent again in the old way.
- A rescuer that leaves only asks for a sweep.

## Not covered

TPMs, saves on root-squashed storage, sparse saves, libvirt after 9.0, QEMU after 7.2, a real Proxmox and a real array. No guest had an operating system, but for the one on a socket, and none was under load.
For L196 we tried upgrades, and made no new attempt to land an old write. The live migration of a fenced Proxmox VM hung on its held disk, so it showed nothing.
