# A refused guest was migrated off its fenced host, and overwrote a newer disk

Broken: P1 and P4. Fixed but for one case, for which no fix is possible. Found by the review of c8361e0.

**How it showed.** A host was taken over, and its guest's image was run and written elsewhere. The old guest, which `atsfs
resume` refused, was migrated with `-blockdev`, with locks or without. It ran on, and overwrote what the other had flushed.

**Cause.** Such a source makes no call that can fail, and a target was compared only with the tenure that it found at its
open.

**Fix.** A lease lists the hosts that lost it without a release, or gave it up under a living guest, and each slot says on
which files its host has stopped guests (src/lease/stranded_guests.h). Once another has held the image, a QEMU with
`-incoming` is refused its open while such a guest may live. The refusal comes at the open, so that a rightful source runs
on. The host's word is in its slot, and not in each lease, since after a reboot it does not know which leases it had.

What remains: the old host is away, and a live host holds the image as the target starts. The holder's own migration must
work then, with no new step, or a dead host would pin every guest that it once had. In both cases the LUN holds the same
records, and the target makes the same calls. With no locks neither source makes any. With locks the holder must end before
the switchover, and an ending QEMU unlocks as a migrating one does: traced with `-blockdev`, both unlock bytes 100, 101 and 201
and close, and do nothing else. The time until the close shows nothing, since a source may be ended at once. Only the stream between the two QEMUs differs, and we do
not see it. The libvirt hook is told the source, and refuses. A lease has room for four hosts, and then forgets the oldest.

Both histories were then traced whole, with locks and without: the holder ends and the stale guest migrates, or the holder migrates and ends. The holder's calls on the
image are the same in both, and so are the target's. To refuse both was built. It closed the case, and no rightful holder could then migrate while its old host was
away (`test_while_a_guests_host_is_away_only_a_holder_can_migrate`), so it was undone.

**Test.** `test_a_guest_that_cannot_be_resumed_cannot_be_migrated` and the two after it, in
tests/guests/test_stale_guests.py. They fail on the programs of 798fa8f.
`test_a_lost_guest_cannot_be_migrated_over_one_that_runs` is expected to fail.

**Cost.** The feature `stale_guests`: 32 bytes in a lease and 5 in a slot. A rightful guest cannot migrate while the old one
lives on a host that has rejoined, or while that host has a stopped guest on a file with the same bit of 32. While the host
is away, a restore from a file needs `atsfs handoff --forget-lost-guests`, and so does a migration with no locks of a disk
that the guest has not written on its host. Such an open reads the slots, for up to 5 s.

**Attacks.** Twelve cases with QEMU: a kill, a fence or a stop, with the target started before or after the newer guest. Ten
held; after a stop, a target that starts before anybody else holds the image let the stale guest in. So did a guest with no
locks that had only read its disk. And a host that had crashed and come back was still listed at its later orderly stop,
which failed a restore, a commit and a migration with no locks of guests that had left it. See [the
first](early-target-of-a-stopped-host.md), [the second](stale-guest-that-only-read.md) and [the third](host-never-struck-off.md).
