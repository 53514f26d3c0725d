# Making `--latency 200us` add 200 us

**Result.** The simulated array polls while at most two threads have timers, and otherwise wakes early. `--latency 200us` then
adds 211 us for one session, but 297 us for 48. This holds.

**Problem.** The headline figure is a ratio of latencies through the simulated SAN, so its service time
must be what it says, to within 20%. In a virtual machine a sleeping thread wakes tens of microseconds
late, and the kernel's default timer slack adds 50 more.

**Tried.** Microseconds added to the client's median for 4 KiB writes at depth 1, and the SAN's CPU time for
each request. Median of three runs on an idle virtual machine with 32 cores. Patches are against ce72f02.

| How the thread waits | 1 session | 48 sessions | CPU us, 1 / 48 sessions |
|---|---|---|---|
| sleep until due, `san-plain-timer.patch` | 248 | 413 | 73 / 104 |
| no slack, and wake early by the median lateness (ce72f02 itself) | 151 | 295 | 69 / 103 |
| poll, `san-spin.patch` | 205 | 250 | 256 / 227 |
| **poll if at most two threads have timers, else wake early** | **211** | 297 | 260 / 103 |

Polling is right for one session and costs one core. For 48 it would take every core from the hosts
that we want to measure, so there the threads sleep.

**The wrong guess** was that an exact timer is enough. Waking early did hold a write inside the array for
209 us, by the audit log, and on a busy machine the client saw 216 added. On the idle machine it saw only
151: the rest of the round trip had become 60 us instead of 110. Our reading, not confirmed by a trace, is
that a thread that has just slept shares a core with its client, and one that has not must wake another
virtual CPU.

**Still missed.** With 48 sessions the client sees 297 us added, and the benchmark says MISSED. A write
spends 216 us inside the array. The rest is outside it: without latency this closed loop runs at 500,000
requests/s and keeps the cores awake; with it, at 120,000, they sleep between requests. Compare two
systems through the same `--latency` and load, and do not subtract 200 us from a figure.

At that load a request costs the SAN about 100 us of CPU, against 31 us without latency and 12 us when
queues are deep: 12 cores for 120,000 requests/s. A few polling threads that each serve many connections
should cost less. That was not built, because one slow disk write would then delay other hosts.
