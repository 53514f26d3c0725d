# A guest without libvirt was restored onto a changed base (L330)

**Found by.** An independent test. The documented way to save and restore is fixed, and the rest is open.

**Cause.** A ticket spoke only for the file that its guest writes.

**Fix.** A guest's token records how a file stood when it got its reader lease, since a save ends that lease. `atsfs ticket` adds that for each such file of the volume, by inode, and `atsfs handoff --ticket` compares them.

**What remains.** An overlay outside the volume, for which no word is given at all; `--last` and `--process`, which Proxmox uses; a write between the word and the start; and a base that is renamed away for another.

**Not chosen.**

- A word for every file that an arriving guest only reads. That closes it, but Proxmox would need one for each ISO, and guests that share one would take each other's words.
- A note on each base of how it stood when any guest first read it, and a refusal of arrivals once it has changed. It needs no word and covers an overlay elsewhere. But one update of a template or an ISO
  would refuse every later restore onto it, also under Proxmox, and a base that is replaced would pass.

**Cost.** The text of such a ticket is longer. One read for each base at the word.

**Test.** `tests/guests/test_bases_in_tickets.py`.
