# Five seeds of the last campaign are red

Found by 200,000 new seeds on the last core. Each is red at c1c193b too. None was run on real processes.

**How it showed.**

| Seed | Broken | What the referee saw |
|---|---|---|
| 10036011410 | P3 | With timed fencing, a host woke from a pause of 13.5 s in which it had been taken over. Its heartbeat failed, and 12 ms later its compare-and-write changed another slot. [Since mended](reused-slot-passes-for-a-leave.md) |
| 10036001164 | P8 | With timed fencing, a host that had not been held up was taken over |
| 536020592 | P8 | A host that had not been held up lost its key |
| 1036014853 | P8 | A host was fenced after it had been held up for only 4.7 s |
| 10036010492 | P5 | With timed fencing, a host was refused an image long after its holder's grace |

**Causes,** from their traces at c9a541fd.

| Seed | Cause |
|---|---|
| 10036001164 | A path rested after a failed login. With timed fencing only its next login could end the change that it had lost. |
| 1036014853 | A host's only session took the news of a reset for a sign that another worked, and so rested for 20 s. |
| 536020592 | A session went silent. It is given up after 4 to 5 s, and the grace was 3 s. That is still so (D112). |
| 10036010492 | The referee's: it took "h4 is named" for a refusal that names the holder. That message has gone since. |

**Fix.** A path takes no rest if it is the only session, or has changes that no preemption can end. With that, the first two seeds are green at c9a541fd.

**Cost.** With timed fencing, a dead port that has carried a write is tried twice a second.

**Test.** `test_a_host_that_wakes_under_timed_fencing_changes_no_slot`, and the two of `Rest` in `src/device/extra_sessions_test.cc`.
