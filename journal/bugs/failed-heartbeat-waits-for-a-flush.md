# One failed heartbeat waited for a slow flush

Broken: P8. Fixed. Found by a tester.

**How it showed.** Flushes took 20 s, and one heartbeat took effect and was answered HARDWARE ERROR. A peer took the healthy host over.

**Cause.** A claim that has won although it failed is flushed. The exception for a host's own slot [went with the resend](../write-through.md), but a flush can be slow by itself.

**Fix.** The exception is back: such a heartbeat counts as failed, and the next one follows.

**Test.** `a_heartbeat_that_fails_waits_for_no_slow_flush`, which breaks P8 without the guard `heartbeat_waits_for_no_flush`.

**Cost.** None.

**Attacks.** 53 rounds with no FUA, slow flushes, losses of the cache and restarts lost no data. The delays were not timed.
