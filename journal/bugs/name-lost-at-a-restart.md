# A restart of the named host lost the name

A guest with no locks was migrated, and could not write. **Fixed.** Found by the review of c8361e0.

**How it showed.** The named host's daemon was restarted before the target had opened the image.

**Cause.** A name is for one incarnation, and a restart adopts only those of open files. No list leads to the others.

**Fix.** The run directory lists the host's incarnations since its last fence or stop. An open that finds one of them named passes the name on, within ten minutes of the restart. Until then the name keeps nobody out, and a new writer ends it.

**Test.** `test_a_name_outlives_a_restart_of_the_named_host`, and `a_name_passes_through_restarts_before_its_target_starts`. Without the fix the target gets EBUSY.

**Cost.** A small file at each join, and a compare-and-write at such an open.

**Attacks.** The named host's daemon was restarted twice after its target had started, and once more after the switchover.
The guest wrote, and migrated again.
