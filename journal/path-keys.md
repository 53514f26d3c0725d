# A key for each path

**Result.** Each path has a reservation key of its own, so a host can preempt its own dead path before it sends a lost write on
another. It holds, but for the number of paths in the key: [the slot now names them](named-paths.md). And a path is preempted
[only once it has failed](reset-storm.md).

**The problem.** A write is on a path that has died. It may still land, so it cannot be sent on another path
until it is known to be dead, or it could overwrite a later write. `Multipath.AStrandedWriteNeverLandsAfterItsRetry`
shows that happening when the wait is removed.

| Option | Verdict |
|---|---|
| Resend after a timeout, as dm-multipath does | Unsafe: we assume stalls of 90 s and no bound. |
| Wait for that path to log in again | Safe, but a pulled cable then stops the host. It is the first thing tried, and all that a host without a key can do. |
| Reset the LUN | It does not reach a command that is still in the network, and disturbs every host. |
| One key on all paths, and preempt it from a good one | Arrays disagree on what preempting one's own key does, and it would abort the healthy paths too. |
| A key for each path, and preempt the dead one | Chosen. It needs no more registrations, and is the command that takeovers already depend on. |

Only the chosen one was built. It brought two problems.

**"Gone" is not "drained", now for each key.** A recoverer that finds one key of two cannot tell a path that
never came up from one whose abort is still running. So the key carries the number of paths, and anything
short of that many preemptions is followed by a reset. The price is a reset at the takeover or restart of a
host that has a path down.

**A new path must not outlive a takeover.** The first idea was to prove a newly registered path by probing on
an established one. That leaves a host stuck when path 1 was preempted, path 2 then dies, and path 1 returns.
READ KEYS on the new path itself proves the same thing and needs no other path to work. docs/architecture.md has
the argument, and `multipath_test.cc` removes each half of it.

A random test (200 seeds, 40 faults each, one to three paths) found nothing in this. The cluster simulation
did find a livelock next to it: a reset that took longer than a heartbeat met its own notice, which dropped the
session and lost the reset's reply.
