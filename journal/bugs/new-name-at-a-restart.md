# A new name of the machine ends every guest at the next restart

Broken: that a restart only delays calls. Fixed. Found by a tester.

**How it showed.** The machine's name was changed under a daemon with no `--host`. Its successor gave up the mount.

**Cause.** Each daemon chose its name anew, and under another it is another host.

**Fix.** The mount's table has the name, and a successor takes that, with a warning if it would have chosen another.

**Test.** `test_a_restart_outlasts_a_new_name_of_the_machine`. Without the fix the host has the new name and the write
fails.

**Cost.** A new `--host`, too, waits for an unmount. The saved state has a new field.

**Attacks.** A restart from the version before runs that version, so no name is read from a table that has none. Nothing
was found.
