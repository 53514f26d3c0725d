# A guest needed no ticket for a file that it only reads (L330)

**Found by.** [A review](../reviews/three-more-proofs.md#l330) of what [the first fix](bare-guest-on-a-changed-base.md) had left.

**Cause.** A file that an arriving guest only reads was admitted unless a ticket listed it and it had changed. So whatever no ticket listed was let in:
any file of a guest that writes nothing on that volume, a base that `--last` or `--snapshot` did not know of, and a read-only disk under libvirt or on a socket.

**Fix.** The rule is turned round: such a file is refused unless something shows that it fits. `src/fuse/arriving_readers.h` has the list.

- `atsfs ticket FILE` prints a ticket for a reader too, which is only the list. `handoff --ticket` takes it.
- An ISO needs none once `user.atsfs.medium` is 1. Unlike `rewritable`, that gives up no lock, and a ticket that lists the file still judges it.
- **libvirt** judges bases itself. A restore takes up its disks before the hook knows the process, so `prepare` leaves a note under the domain's uuid. The hook now judges read-only disks too, and refuses a save with no mark.
- **Proxmox** declares its ISOs, and writes down how a read-only disk or an overlay's bases stand *before the boot* (`ticket --before-start`). Migrations, wakes and rollbacks go by that. It replaces `--just-ended`, and has no window.
- **A read-only socket** puts a digest of the file and its last writer into the rings, where a writer's ticket goes. So it needs no step.

The file is judged at the lock that keeps writers out, or with no locks at the seek of the switchover. A guest that loads its state makes neither, so it is judged as it opens the file.
QEMU takes up a base before the disk above it, so a refusal first looks for tickets that have come with the connection.

An independent test of the fix and a second look found five more ways, which are closed:

- **libvirt's revert to an internal snapshot** ran on a changed base. `started` now judges the mark in the snapshot's XML. `prepare` could not, since that XML names no base. It knows a revert by that mark, since later versions of libvirt do not use `-loadvm`.
- **`-loadvm`** passed for a boot. With locks, each file that it only reads now needs a word.
- **A snapshot** needed no word, but can be made again under its name. It now takes `handoff IMAGE@NAME --ticket`, unless a ticket lists it or the guest migrates with a disk on that volume. The first version judged only the open, and refused a QEMU that opens a base before its overlay.
- **Proxmox does not say which VM is starting,** so a neighbour's boot renewed the note of a shared read-only disk under a sleeper. A note is now kept while any hibernated VM has that disk.
- **The start after a rollback** renewed the note of a read-only overlay. It now gets a word only if the snapshot's own list holds.

**Not chosen.**

- The reviewer's bit in the ticket, by which `--last` would refuse. An unlisted file is now refused at the arrival, which needs no bit and no change of the lease.
- A reader lease as the sign that a file has been judged. A target gets one as it opens a base that a neighbour reads.
- A reader's word as a ticket of the usual kind. The guest would pass for that file's next holder, and with no locks it would never keep writers off.

**Cost.** A bare guest needs a word for a file that it only reads, unless it migrates with a disk on that volume or a ticket lists the file. So do the bare saves of ed8c2640, whose tickets list nothing. Under libvirt those [go by the files' times](../what-no-host-can-cure.md#a-save-of-an-earlier-release-that-has-been-given-a-later-xml), since hosts reboot into a release with managed saves.
A boot reads QEMU's command line once more for each file that it only reads.
A Proxmox VM with a read-only disk or a hand-made overlay runs two or three more commands at its boot.

**What is left** is [L331](../what-no-host-can-cure.md#a-base-that-no-ticket-covers).

**Test.** `tests/guests/test_arriving_readers.py`, and the cases of bases in `test_bases_under_libvirt.py`, `test_bases_of_arrivals.py` and `tests/proxmox/test_proxmox_guests.py`.
