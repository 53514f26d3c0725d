# A reset must not lead to another

**Result.** A host preempts a session of its own only if that session has *failed* while another worked, and does not reset the
LUN for one that a reset has just ended. One death among 48 busy hosts now costs one reset. This holds.

## The problem

On a volume with [no verdict on draining](shown-to-drain.md), one host's death caused 1,270 resets in 140 s, and they had not stopped. The takeover
reset the LUN, as it must. That ended every session of every host, with writes in flight, and they all queued for their logins. A session that had lost
a write and was not back in 500 ms was preempted by its own host, so that the write could be sent again; and with no verdict a preemption needs a reset.

The mistake was to take a slow login for a dead path. The simulated array logged everybody in at once, so no seed could show it.

## Options

| | |
|---|---|
| A pause between a host's resets | 48 hosts can keep a storm alive between them, and a real failure of a path would wait for the pause. |
| Never reset for one's own session | The plainest rule, and it cannot feed back. But with no verdict a write on a path that dies would wait for ever, with a good path beside it, and the heartbeat with it. That is every array that is too fast for `qualify` to catch a write. |
| Take a peer's reset as one's own | A notice says neither when that reset began nor that it has finished. |
| A longer head start | Any length is too short for some queue, and too long for a cable that was pulled. |
| **Ask for evidence that the path has failed** | Chosen. |

## The rules

Each has a scenario in `tests/simulation/scenarios/resets.cc`, which is red without its guard.

1. A session has failed if it was silent while another answered, or if a whole attempt to log in failed while another session worked, or heard of a reset. So neither
   a queue of logins nor an outage of the whole array is a failure. A refused connection is one at once, so failover is as fast as it was.
2. That is not enough, since a login is given up after 5 s, and with a queue of 9 s the resets came back. A path that has just reported a reset has shown that it
   works. So the session that a reset ended waits for its login, whatever fails meanwhile.

The second rule has one way out, after 30 s, for a path that really dies just after a reset. From outside that cannot be told from an array that lets no login
through for 30 s. With a verdict the rule does not apply, since the preemption then needs no reset.

The referee now wants a cause for each reset in every seed: a fault on its sender's paths, or a host that is not yet drained, which may cause two. A quarter of the seeds
queue their logins. With the old rule, 2 of the first 600 seeds were red.

On 48 real daemons, 47 of them busy, with 188 sessions that log in one at a time in 15 ms each, one death cost **1 reset**. The 11 s that held the takeover
had 93% of the writes of before, and the next 10 s had 104%. No heartbeat was older than 2 s. That is one run, on a busy machine.

## Wrong guesses

- I marked only the very session that had heard the notice. A second reset was heard by the *next* session of that path, as it came up, and so lifted the rule.
- "Another session was usable" was at first asked once, as a login began. After a power cut an idle session looks usable until it is probed, so one path counted as failed.
  In a stall it looks usable for ever, which the referee found in seed 2364. So it must also be answering at the end.
- "Throughout" was too much to ask. When a port fails for all hosts, each one's reset ends the good session of all the others, which threw their evidence
  away. They failed over one at a time, minutes apart, with their heartbeats held meanwhile. News of a reset now counts as a session that works.

| A port fails under 48 busy hosts; seconds until writes are back at 90% | Before these rules | With "throughout" | Now |
|---|---:|---:|---:|
| It refuses connections | 10 | 70 | 10 |
| Its connections hang | 10 | 40 | 20 |
| Its connections close, and new ones hang | 10 | only 8 hosts had failed over after 140 | 20 |

That is the simulation, in steps of 10 s, with 2 s of logins after each reset. An array that aborts in silence now takes 40 to 50 s, and took 20 to 40 before these rules.

## What was left

Such a failure still cost a reset for each host, and a queue of 12 s still led to more. [shared-resets.md](shared-resets.md) mends both.
