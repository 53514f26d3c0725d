# Five seeds of the last campaign are red

Open. Found by 200,000 new seeds on the last core. Each is red at c1c193b too. None was run on real processes.

**How it showed.**

| Seed | Broken | What the referee saw |
|---|---|---|
| 10036011410 | P3 | With timed fencing, a host woke from a pause of 13.5 s in which it had been taken over. Its heartbeat failed, and 12 ms later its compare-and-write changed another slot. [Since mended](reused-slot-passes-for-a-leave.md) |
| 10036001164 | P8 | With timed fencing, a host that had not been held up was taken over |
| 536020592 | P8 | A host that had not been held up lost its key |
| 1036014853 | P8 | A host was fenced after it had been held up for only 4.7 s |
| 10036010492 | P5 | With timed fencing, a host was refused an image long after its holder's grace |

**Cause.** Not found. Some may be the referee's.

**Fix.** None was tried.

**Test.** `test_a_host_that_wakes_under_timed_fencing_changes_no_slot` and `test_takeovers_come_neither_early_nor_late`, which are expected to fail.
They are those seeds, so a change of the core's timing can make them miss.
