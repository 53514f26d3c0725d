# The operator must vouch twice (D229)

A [second reading](../reviews/changed-tests-of-notes-and-names.md) found it. A mount with `--no-old-writes` was told to run `atsfs upgrade`, and was then refused for lack of that option.

**Cause.** That mount and the upgrade each had a life in a rescue slot. Those leave no events, so they pass for hosts that may have been fenced.

**Not fixed.** It costs only a refusal.

**Test.** `test_one_word_is_enough_for_a_mount_that_waits_for_the_upgrade`, which is expected to fail.
