# A user who takes the witness's key keeps migrations from starting

Broken: that one user does not harm others. Open. It came with [the witness's key](lost-run-directory-forgets-stale-guests.md), and was found by a tester of that fix.

**How it showed.** Before a boot's first mount, a user made a System V segment with that key, and kept a process with QEMU's name. The host stayed listed in its
images' leases, and a rightful target was refused. Mounts and restarts worked.

**Cause.** The key follows from the run directory's path, so it is the same at each boot. `HostLock::may_replace_a_lost_one` counts any segment that has it.

**Fix.** None was attempted. To pass over a stranger's segment would let that user switch the fix off in silence, since the witness could then not have its key.
A refusal is better than a stale guest's migration.

**Test.** `test_a_user_who_takes_the_witnesss_key_stops_no_migration` is expected to fail.

**Cost.** None.

**Attacks.** None yet.
