# A rollback passed for a takeover, and a guest was resumed over it

Broken: that a rollback of the LUN is noticed, and that a guest is resumed only on its own disk. Fixed. Found by the tester
of the operator's tools.

**How it showed.** The LUN was rolled back as documented, with every host unmounted. The host's slot was then used twice
(a command by URL counts), for more writes than the rolled-back life had made. `atsfs resume` said "resumed", and a
socket's guest read data older than what it had flushed. File exports of that history are kept too.

**Cause.** `is_another_history` (src/cluster/succession.cc) compares only counters. A reused slot with no farewell was
taken for a takeover.

**Fix.** Once the slot has been reused, the LUN must show how that very life ended: by its farewell, or by the event of a
takeover that has its key and all of its heartbeats. An event that says otherwise, or a missing farewell, begins another
history. If the event is gone, nothing can be shown, and no guest is resumed.

**Test.** `test_a_guest_is_not_resumed_over_a_rollback`. On the programs of 798fa8f the guest reads what it had overwritten.

**Cost.** 16 bytes in an event, with the feature `stale_guests`, and one read at a mount whose last slot has been reused. A
slot keeps four events, so a guest that outlives four other mounts in its host's slot is refused, with no rollback.

**Attacks.** None beyond a reading of the change. Both cases of the test fail on the programs of 798fa8f.
