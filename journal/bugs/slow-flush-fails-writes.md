# A stall of flushes failed writes with EAGAIN

Broken: P8. Fixed. Found by the review of c8361e0, and shown by a tester.

**How it showed.** Only SYNCHRONIZE CACHE stalled, for 90 s. The journal filled, and after 75 s a write got "checkpoints are not finishing".

**Cause.** Heartbeats went on, so the deadline of a wait for a checkpoint ran, although the checkpoint had not failed.

**Fix.** A write gives up only once a checkpoint has failed after its deadline.

**Test.** `a_full_journal_outwaits_a_stall_of_flushes`, which breaks P8 without the guard `write_outwaits_a_checkpoint`. `so_it_does_after_a_checkpoint_that_failed` is the case below.

**Cost.** Such a write waits for a stuck flush as for any command.

**Attacks.** Writes outwait a stall of 90 s, also if a checkpoint fails once at its end. If one fails just before the stall, a write still got `EAGAIN` after 75 s, since the retry that waited counted as failing. That is mended.
