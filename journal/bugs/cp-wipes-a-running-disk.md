# On a guest's own host, `cp` wiped its running disk

**Found by.** An independent trial of an operator's jobs. Known issue L377 was a case of it.

**How it showed.** `cp other.raw web.raw`, `truncate` and `>` succeeded beside the guest, on every front end. On any other host they got `EBUSY`.

**Cause.** The lease is the host's, so every local program wrote under it. QEMU's locks are advisory. Tickets kept stale memory off the changed disk, but only at the guest's next move.

**Fix.** One rule in `Holds`, which every change of content passes: while a guest holds the file, a program that is no guest is refused. Only `qemu-io` or one of QEMU's servers is let in, if both have taken QEMU's lock for writing, since QEMU has then agreed to share.
`qemu-nbd` and `qemu-storage-daemon` count as guests while they have that lock. A descriptor that wrote earlier is judged again as each hold begins, and a refused one gives up its share of the lease, which would stop a migration.

**Attacks.** An independent test found two holes. A truncate that was let in as a growth cut off a longer write that a guest on a file export had under way, so it is now judged again once those writes have ended.
And `qemu-img convert -n` wrote a disk that `qemu-nbd` served, since that server lets anybody write. Its lock no longer counts.

**Not chosen.** Refusing the open: libvirt opens images to pass them on, and it would miss earlier descriptors. Refusing growth: it changes no byte, and `virsh vol-resize` does it.
Refusing a second QEMU with no locks: the manual lets those share, and a QEMU that is about to fail at its lock looks the same for a moment.

**Cost.** The refusal takes 2 s, as on another host, because the close of a guest that has just ended may be on its way. A refused truncate holds the kernel's lock of the file meanwhile, so a guest on the mount waits too.

**Test.** `tests/guests/test_outsiders.py`, and `test_a_base_is_kept_from_a_neighbour_after_a_cancelled_commit`.
