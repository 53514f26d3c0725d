# A file's name forged lines of the log

Broken: no user harms another. Fixed. Found by the review of c8361e0.

**How it showed.** A refused resume logged a name that had a newline in it.

**Cause.** Each place had to remember to make a name printable.

**Fix.** The daemon's log replaces control characters in every line, as it writes that.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_a_files_name_cannot_forge_a_line_of_the_log` finds the line
without the fix.

**Cost.** None.

**Attacks.** By reading only: the outlet replaces every ASCII control character, and leaves other bytes. The test fails with the
earlier program.
