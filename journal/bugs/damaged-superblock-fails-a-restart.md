# A restart with a damaged sector 0 ends every guest

Broken: that a restart only delays calls. Fixed, unless the copy has more features or is larger. Found by the review of c8361e0.

**How it showed.** Hosts ran on and `atsfs restart --check` passed, but the next daemon refused the volume.

**Cause.** No mount believes the copy: the LUN may have been given to something else, and an upgrade or a grow that gave
up leaves the copy ahead of what the hosts know.

**Fix.** The mount's table has the volume's id, features and size as the daemon runs with them. A successor goes on from
a copy that agrees in all three. With timed fencing too: a
running host trusts the copy as well, and a successor joins only by a slot that is still this volume's. Otherwise `atsfs
restart` refuses. Still open: a crash with other features. The last daemon may have announced one just before it died, and
a successor that went back on that would break what the upgrade has been told. And a crash with a larger copy: [going on from one
was tried, and undone](restart-forgets-a-grow.md).

**Test.** `test_a_restart_outlasts_a_damaged_first_sector`, whose write hangs without the fix;
`test_a_restart_is_refused_if_the_copy_may_not_stand_in`, whose check passes; and
`test_no_restart_believes_a_copy_that_a_grow_has_left_ahead`, for the size. No daemon starts without the fix in
`test_a_crash_with_timed_fencing_outlasts_a_damaged_first_sector`.
`test_a_restart_outlasts_a_damaged_first_sector_just_after_a_peers_grow` is expected to fail.

**Cost.** `atsfs restart` reads a sector, and waits up to 3 s for it. The saved state has a new field.

**Attacks.** Open files outlasted a restart and a crash with 4 KiB overwritten, 64 KiB zeroed or a medium error, and
after a peer's upgrade, change of deadlines or grow. If the damage came before the host had noticed that grow, `atsfs
restart --check` refused, and a restart all the same failed.
With timed fencing a successor went on, and wrote nothing once its slot was wiped or the LUN formatted. Going on with the old size
failed once the new space was in use.
