# A word from an earlier attempt cost a target its disk

**Trigger.** `handoff --here --from` is given and not used. The source gets a new ticket, as after a save, and then migrates there over
a direct connection, to a paused target. That was refused at `cont`, when its source had ended.

**Cause.** It had been given the old ticket, and the daemon watches the connections only of a target that has none.

**Fix.** A left ticket that the lease no longer knows counts as none.

**Test.** `test_a_word_from_an_earlier_attempt_does_not_cost_a_paused_target_its_disk`.
