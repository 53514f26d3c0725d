# A port that failed writes had other changes sent again and again

Broken: that one bad path does not hold up a good one. Fixed. Found by a tester.

**How it showed.** One port failed each write in the transport, and flushes took 1.5 s. A punch of 64 KiB waited for up to 47 s, with a protected cache too.

**Cause.** Each such failure counted as a failed write-out, after which [no read is believed](../write-through.md) and every change that awaits its flush is sent again.

**Fix.** Only a deferred error counts, sense that cannot be read, and a failed flush. A flush that fails in the transport counts if the cache is volatile.
Any other failure ends its session, so the change is read back.

**Test.** `Cache.APortThatFailsOtherCommandsHoldsUpNoChange`, which fails without the guard `failing_port_fails_no_write_out`, and `OddAnswers.SoDoesAFlushThatFailsInTheTransport`.

**Cost.** None. With a volatile cache, a port that fails the flushes themselves still has changes sent again.

**Attacks.** 53 rounds with no FUA, slow flushes, losses of the cache and restarts lost no data. The delays were not timed.
