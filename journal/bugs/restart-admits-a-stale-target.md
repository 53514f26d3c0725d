# A restart admitted the target of a stale guest

Broken: P1 and P4. Fixed. Found by a tester of the core, and by the check of the promises.

**How it showed.** A target's open was waiting its 5 s for [a stale guest](fenced-guest-migrates.md) to end, and its host's
daemon was restarted. The open succeeded at once, the stale guest migrated, and it overwrote a newer disk.

**Cause.** The open recorded its process in the run directory before the check. The next daemon took the repeated open for a
reopening, which is not checked.

**Fix.** The check comes first, as it does at a lock.

**Test.** `test_a_restart_does_not_admit_a_target_that_waits_to_be_refused`. Without the fix the target starts.

**Cost.** The 5 s begin again after a restart.

**Attacks.** The case that first showed it now holds with a real QEMU, by `-blockdev` and by `-drive`. By reading, the check needs nothing
that the record used to set before it, and a refused target is no longer recorded at all.
