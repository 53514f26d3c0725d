# A guest is restored from a file over a disk that has changed

Broken: P1, for whoever wrote the disk meanwhile. Open: no fix is possible in the daemon. Found by the review of c8361e0.

**How it showed.** A guest was saved to a file, and another wrote its image. The first was restored, and overwrote that.

**Cause.** The saved memory is outside the volume, and says nothing to us.

**Fix.** None. Take two histories of one image. In both, guest A runs and is saved, and then guest B runs and is saved. In the
first B is restored, which must work, and in the second A. The LUN is the same, and so is each call of the new QEMU, up to its
first write. Its command line need not name the file: libvirt passes a descriptor. So whatever refuses the second refuses the first.
Traces of both restores bear that out, with locks and without: the calls on the image are the same, to their offsets and lengths.

Two ways round that were weighed.

- On a socket the guest's memory carries a stamp of the image's count of writers. But a restore beside a copy of the disk, or
  beside a backup that was put back, has another count too, and both must work. Thirteen bits cannot also say which file it was.
- libvirt saves the domain's metadata with its memory, and calls our hook at a restore, so the hook could compare a tenure. That
  does refute the proof, for libvirt alone. But it calls no hook before a save, so the tenure would be that of the guest's start.
  A failed migration or a snapshot begins another, and the hook would then refuse the only copy of a rightful guest's memory, as
  it would one whose backup was put back. It was not built.

**Test.** `test_a_saved_guest_is_not_restored_over_a_newer_disk`, which is expected to fail.

**Cost.** None.

**Attacks.** Rightful restores still work after migrations and restarts, by QEMU and by libvirt, but for the case under [a
refused guest's migration](fenced-guest-migrates.md). There is no fix to attack.
