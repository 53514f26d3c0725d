# A guest without libvirt was restored onto a changed base (L330)

**Found by.** An independent test. The documented way to save and restore is fixed, and the rest [later](reader-needed-no-ticket.md).

**Cause.** A ticket spoke only for the file that its guest writes.

**Fix.** A guest's token records how a file stood when it got its reader lease, since a save ends that lease. `atsfs ticket` adds that for each such file of the volume, by inode, and `atsfs handoff --ticket` compares them.

A review found four more ways, which are closed:

- **A write between the word and the start.** The daemon keeps the word's list, and judges it again before the guest's first hold.
- **A base that is renamed away for another.** By then the guest must have opened each listed file. One that loads its state locks while it still opens files, so `handoff` also refuses a header that names an unlisted file.
- **A snapshot that is made again under its name.** The ticket lists the snapshots that the headers name.
- **`--process` and `--last`.** The first now prints the list. For the second the guest has ended, so the list is what the headers name at that moment.
  Proxmox gives `--no-media`, since it makes a cloud-init image anew at each start.

That list missed a write before `--last` was asked. So `--last` now refuses an image whose header names a file that can change, or none that exists.
A daemon could have remembered the list of its last guest, but `--last` is also asked on other hosts, and a dying QEMU closes its files in any order.

[A review](../reviews/three-more-proofs.md) found that a name with a protocol, or a chain through other storage, hid a base from both options. `--last` now refuses any name that it cannot follow.
`--no-media` no longer goes by the headers: it leaves out only files that are marked rewritable. So a Proxmox VM is now refused if its ISO was replaced while it was hibernated.

That refusal kept a Proxmox VM with such an overlay from waking, since the plug-in is told of a hibernation only when its QEMU has ended. `./dev test --all` showed it.
The plug-in now gives `--just-ended`, which takes the named bases as they stand. A write in the moment between is missed, as it was before.

**What remained** was that moment, a guest that writes nothing on the base's volume, and with `--last` a base that no header names. [All three are cured](reader-needed-no-ticket.md), and `--just-ended` is gone.

**Not chosen.**

- A hash of each base's path in the ticket. A symbolic link or a moved directory would pass it.
- A word for every file that an arriving guest only reads. That closes it, but Proxmox would need one for each ISO, and guests that share one would take each other's words.
- A note on each base of how it stood when any guest first read it, and a refusal of arrivals once it has changed. It needs no word and covers an overlay elsewhere. But one update of a template or an ISO
  would refuse every later restore onto it, also under Proxmox, and a base that is replaced would pass.

**Cost.** The text of such a ticket is longer. One read for each base at the word, and one at the start. A guest that is restored without one of its media needs the first 16 digits.

**Test.** `tests/guests/test_bases_in_tickets.py`.

## A test that the cure outdated

`handoff --here --unchecked IMAGE@NAME` used to be refused, and a test required that. An arriving guest now needs such a word for a snapshot that is its backing file, so the command succeeds.
That case was replaced by one which requires the word to name the snapshot, and `--from` to be refused.
