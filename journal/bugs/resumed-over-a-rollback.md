# A rollback passes for a takeover, and a guest is resumed over it

Broken: that a rollback of the LUN is noticed, and that a guest is resumed only on its own disk. Open. Found by the tester
of the operator's tools.

**How it showed.** The LUN was rolled back as documented, with every host unmounted. The host's slot was then used twice
(a command by URL counts), for more writes than the rolled-back life had made. `atsfs resume` said "resumed", and a
socket's guest read data older than what it had flushed. File exports of that history are kept too.

**Cause.** `is_another_history` (src/cluster/succession.cc) compares only counters. When `has_left_in_order` is then
false, that is treated as a takeover with nothing to compare.

**Fix.** None yet. Suggested: if a farewell was recorded and completed, and the LUN has neither it, nor a takeover of that
very life, nor four later events, begin a new history. Refuse the resume whenever that cannot be shown.

**Test.** `test_a_guest_is_not_resumed_over_a_rollback`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
