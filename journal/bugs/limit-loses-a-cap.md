# Two limits at once lose a cap

Broken: that the other cap stays. Fixed. Found by the tester of the operator's tools.

**How it showed.** `atsfs limit --iops` ran on one host and `--bandwidth` on another. Both exited with 0, and in 40 pairs
of 100 one cap was gone.

**Cause.** `limit` (src/guest/cap_watch.cc) reads the attribute, merges, and sets it whatever it holds by then.

**Fix.** The request is merged inside the compare-and-write of the attributes' record (`Volume::edit_xattr`).

**Test.** `test_two_caps_that_are_set_at_once_both_hold`, in `tests/filesystem/test_racing_hosts.py`, loses a cap without
the fix.

**Cost.** None.

**Attacks.** Both caps held in 100 races, half of them on one host, while a third host changed the file's other attributes.
