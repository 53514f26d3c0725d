# The first restart after installing over 0.2 ends every guest

Broken: that the earlier version runs in place of one that cannot take over. Fixed. Found by the review of c8361e0.

**How it showed.** 0.3 stepped aside, and 0.2 refused its command line at every start until the keeper gave up.

**Cause.** The unit's command had gained `--wait-for-lun`.

**Fix.** The unit gives that in the environment, which 0.2 ignores, and its command is again that of 0.2.

**Test.** `test_the_unit_waits_for_its_lun_with_a_command_that_0_2_can_run`, which fails with the old unit or program.
No test runs 0.2 itself.

**Cost.** None.

**Attacks.** Not with 0.2. An earlier 0.3 that saves another version ran in the new one's place after a restart and a
crash, and its open file went on.
