# An unreadable drain passed for none

**Found by.** Reading, and then shown with bad sectors.

**How it showed.** `atsfs can-migrate --json` said that a drained host was not.

**Cause.** Any failure to read the attribute counted as its absence.

**Fix.** The command fails with the reason, and `is_drained` is null.

**Cost.** None.

**Test.** `tests/guests/test_unreadable_drain.py`.
