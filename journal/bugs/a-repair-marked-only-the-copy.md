# A repair that was cut off left the superblock's copy marked

An independent test of the core found it. When sector 0 later went bad, no host could mount.

**Cause.** The copy was marked first, and nothing looked at its mark while the original was sound.

**Fix.** The original is marked first, unless the copy is the damaged one. `check` reports a mark on the copy alone.

**Cost.** None.

**Test.** `test_a_repair_that_is_cut_off_at_its_mark_leaves_a_copy_that_serves`.
