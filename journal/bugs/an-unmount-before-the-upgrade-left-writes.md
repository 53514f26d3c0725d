# Before `atsfs upgrade`, an unmount with a path down still left writes

An independent test of the fix for [such unmounts](an-unmount-with-a-path-down-left-writes.md) found it. On a volume of c9a541fd, a spare that reached one portal of two mounted, and six old writes landed.

**Cause.** The host entered itself among the former hosts only with the feature on. A joiner believes every unmount, with or without it.

**Fix.** It always does so. c9a541fd never reads that table.

**Test.** `follows_one_before_the_upgrade` in `tests/storage/test_taking_a_name.py`.

**Cost.** That step at each unmount.
