# Two limits at once lose a cap

Broken: that the other cap stays. Open. Found by the tester of the operator's tools.

**How it showed.** `atsfs limit --iops` ran on one host and `--bandwidth` on another. Both exited with 0, and in 40 pairs
of 100 one cap was gone.

**Cause.** `limit` (src/guest/cap_watch.cc) reads the attribute, merges, and sets it whatever it holds by then.

**Fix.** None yet. Suggested: merge inside the compare-and-write of the attributes' record.

**Test.** `test_two_caps_that_are_set_at_once_both_hold`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
