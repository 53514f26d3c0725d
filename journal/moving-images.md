# Moving images to another volume

## The problem

`virsh blockcopy --pivot` leaves snapshots, limits and the backup chain behind, and turned a clone of 49 MiB into 147 MiB. `mv` stops at the first image with a snapshot.

## A running guest

| Option | Outcome |
|---|---|
| Copy the snapshots, and then a full mirror | It rewrites every block, so the copy shares nothing with its snapshots or its template. |
| A mirror of new writes only, while we copy the rest | Two writers race on the copy. libvirt has no such mode. |
| A dirty bitmap | Needs QEMU's monitor behind libvirt's back, and is lost with the host. |
| **An overlay, and a shallow mirror of that into the exact copy** | Only libvirt's own commands. Each state is a plain chain that the hook keeps and recovers. |

libvirt saves a definition just after QEMU has switched. A host that died in between would lose what the guest had written since. So the guest is paused for both switches,
by a process that outlives the command and leaves the same mark as a backup's freeze.

## The steps

1. Snapshots, and a checkpoint `moving-...`, go to a hidden draft, whose name has the source's identity.
2. The source is locked, or its guest gets the overlay. Another checkpoint brings the rest.
3. The draft gets a note of whose copy it is, and its name.
4. A running guest is mirrored and pivots. A note on the copy says beforehand that a mirror may have written it.
5. The definition gets the new path. For a running guest the command waits until the kept XML has it too.
6. The source is hidden, compared once more, noted as moved, and deleted.

A later attempt decides from the checkpoint that both files share, and from the VM's present disks:

| Source | Copy | Then |
|---|---|---|
| unchanged, and no guest runs on it | any | the copy counts; go on at 5 |
| changed, or in use | unchanged, or written only by a mirror | the copy is a draft again |
| changed | changed, or the VM has it | refuse, and keep both |

The source's snapshots must go before the file can, and with them the proof that it is unchanged. That is why step 6 hides it and writes the decision down first.

A clone's stream needs its origin on both sides. So a template's snapshots are copied first, and the template itself is moved last.

## Left open

A host moves only its own VMs, since only it can reach their libvirt. The timer of backups could carry such orders.

## What a trial found

- The guest was resumed straight after the pivot, before its new XML was kept. If the host died then, the operator started the old XML, and the next attempt took the copy for a mere mirror and rolled it back.
  The pause now lasts until the XML is kept, and the mirror's note goes before the pivot.
- An encrypted disk got an overlay in the clear, and could not be mirrored. It is refused while it runs.
- A snapshot of the image, taken while the guest had the overlay, lacked the guest's writes and was carried over as a true one.
- A disk that grew while it had the overlay could never be mirrored. The copy now gets its size.
- A qcow2 file lost its external data file, as it would have lost a backing file.
