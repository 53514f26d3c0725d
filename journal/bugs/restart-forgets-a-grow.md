# A restart from the superblock's copy forgot a grow that was in use

Fixed, by undoing the change that brought it. Found by a tester.

**How it showed.** Sector 0 was damaged after a grow that the last daemon had not saved. The next one could not take over from
it, or mounted and gave `EIO` and `ENOSPC` for whatever lay in the new space.

**Cause.** It went on from a larger copy with the old size, and nothing raises a host's size while sector 0 is damaged.

**Fix.** Such a copy does not stand in, so [that restart is refused again](damaged-superblock-fails-a-restart.md). The copy's size
is no safer: the grow may have given up, and then no peer knows of the rest. Taking it once a map names a block there would
mend reads and writes, but a host that has met no such map would still find the volume full. That was not tried.

**Test.** `test_no_restart_forgets_a_peers_grow` and `test_no_restart_believes_a_copy_that_a_grow_has_left_ahead`. Without the fix
the daemon mounts.

**Cost.** That host's guests lose their disks until a repair, also if the new space was never used.

**Attacks.** Only its tests were run, with and without the fix, and the change was read. The copy must agree in id, features and size,
as it had to before the change that is undone.
