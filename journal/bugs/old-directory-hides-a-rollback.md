# With no witness, an old run directory hid a rolled-back LUN from a guest

Broken: that no guest goes on with an older copy of the run directory, or of the LUN. Fixed. Found by a tester.

**How it showed.** The keeper and the System V memory were gone, and the directory and the LUN were both put back. A guest read what it had overwritten and fsynced.

**Cause.** Since [writing through](../write-through.md), a directory that nothing dated was believed. Only its record can show that the LUN has gone back.

**Fix.** That is undone: such a directory is wiped. To believe one with a farewell would not do, since a copy that was taken while the daemon was stopped has one too.

**Test.** `test_a_run_directory_that_is_as_old_does_not_hide_the_clone`, where the guest's flush succeeded, and `test_an_older_copy_is_refused_with_either_witness_or_none`.

**Cost.** Availability: a daemon that finds no keeper [needs its System V memory](start-needs-system-v-memory.md) again.

**Attacks.** Eight mixes of a stop or a kill, the copy's age and a witness were tried. A directory from before the export [still hid a rollback](lost-run-directory-forgets-stale-guests.md).
