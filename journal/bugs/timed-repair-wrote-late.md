# With timed fencing, a repair that was held up wrote after a later one

An independent test of timed fencing found it. A busy array turned a repair's write away, and the operator repaired from elsewhere. The first repair's map page then landed in another image's fsynced data.

**Cause.** A repair looked at its mark only before it began a write, and the device repeats a write for any time.

**Fix.** As in a format, the device sends a write only within half a grace of such a look. The repair goes on looking while the write waits, and ends once the mark is another's.

**Cost.** None.

**Test.** `tests/check/test_late_repair.py`.
