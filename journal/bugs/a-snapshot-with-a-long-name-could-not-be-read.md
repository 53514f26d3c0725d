# A snapshot with a long name could not be read

A review of the known issues could not send one whose `IMAGE@NAME` had over 255 bytes. Fixed.

**Cause.** The lookup failed for the length before it tried snapshots.

**Fix.** It tries them too. Refusing such snapshots would have left out renames, and those that exist.

**Test.** `tests/filesystem/test_commands_once.py`.

**Cost.** None is known, and none was measured.
