# The operator had to vouch twice (D229)

A [second reading](../reviews/changed-tests-of-notes-and-names.md) found it. A mount with `--no-old-writes` was told to run `atsfs upgrade`, and was then refused for lack of that option.

**Cause.** That mount had a life in a rescue slot. Those leave no events, so it passed for a host that may have been fenced.

**Fix.** A mount that has been vouched for and finds no slot looks at the volume once more, and notes its own life as seen. To pass over every rescue slot with no event would have taken a lost event for none.

**Cost.** None.

**Test.** `test_one_word_is_enough_for_a_mount_that_waits_for_the_upgrade`.
