# `atsfs upgrade --grace 0s` switched every feature on

Broken: that the command switches nothing on when it is given a deadline. Found by an independent test of the operator's tools.

**How it showed.** On a volume of 3b9bbe59, `--grace 0s` or `--stale-window 0s` upgraded it, which cannot be undone.

**Cause.** Zero stood for an option that was not given.

**Fix.** A deadline of zero is refused, and nothing changes.

**Test.** `test_a_deadline_of_zero_is_not_taken_for_an_upgrade`.

**Cost.** None.
