# One ranking of paths

**Result.** Each session has a rank, from the state of its port (ALUA) and from how it has behaved beside the others. The core and
the workers use only the best. A port that goes on standby keeps its session and its key, so a failover needs no reset. This holds
on our SAN; no real ALUA array was run.

## The problem

A non-optimised port got half of the writes. A port that went on standby lost its session, with writes in it; its logins then failed, so its
host preempted it and, with no [verdict](shown-to-drain.md), reset the LUN. Then it logged in twice a second for ever.

A path that was silent for 3 s at a time cut a host from 338 requests a second to 23, and nothing was logged. It was never silent for the 4 s
that end a session, and each answer wiped its record.

## The ranking

`paths/ranking.h` has no I/O and no clock. Best first: optimised, non-optimised, the same two with a trouble, and closed.

| How to find a bad path | Verdict |
|---|---|
| Fewest commands outstanding | It was there. It helps only while a command is already stuck, and workers do not choose by it. |
| End a silent session sooner | That costs a preemption, perhaps a reset, and the path is back in a second. Argued only. |
| The latency of guests' commands | A clock on each command; sizes differ; and a path that is avoided gives no news. Argued only. |
| **Probe all sessions at the same moment, and compare** | Chosen. It costs one TEST UNIT READY a second in each session, which idle ones had already. A stall of the array, or of the host, delays all alike. |

A probe is late if it takes four times the best, and 10 ms more, and the time that our own bytes ahead of it would take at 100 Mbit/s. Without the last
term the busiest path would be the slow one. Five late probes in a row are *slow*; one second with no answer at all is *silent*; two losses of the session
in a minute, each outlived by another session, are *flapping*. A trouble is held against a session for 15 s after it was last seen, and twice as long at each
relapse, up to four minutes. Probes go on meanwhile, so a path that keeps misbehaving is never tried on a guest.

With one path of four silent for 3 s in every 10, no write in virtual time takes over 1 ms after the first 10 s (`src/device/path_choice_test.cc`).
`./dev bench silent-path` measures a real daemon. In one round through vhost-user-blk, **on an overloaded machine**, a guest's p99 was 11.3 ms in calm
and 9.4 ms with such a path; at 029c4ce, 18 and 56 ms. Its calm figure is some ten times that of a quiet machine, so this wants measuring again.

## Ports

The states 04/0A, 04/0B and 04/0C say that a command has not run, and nothing against the session. So the link is only closed, and asked again after
20 ms, and then up to once a second. An active port is asked at any notice of a change, and every 10 s: an array need not tell, and on a kernel
device multipathd may be the one that is told. Both TEST UNIT READY and REPORT TARGET PORT GROUPS must agree that a port is active.

A port that is on standby from the start has one session and no key, until it is first active.

| For workers | Verdict |
|---|---|
| Move the extra sessions to the optimised ports | Each failover would change 96 keys at once, while the array is at its weakest. See [fixed-sessions.md](fixed-sessions.md). |
| Move a session from one worker to another | A session's socket belongs to one thread for life. |
| **Move the guests** | Chosen. The pool already leaves a worker that has no session. With several paths each session has a thread, and only as many are used at once as there are cores for. |

The price is that on an asymmetric array half of the sessions are idle. `--sessions 8` gives four workers again.

We never send SET TARGET PORT GROUPS. A host with one broken cable would take the LUN from 47 others, and they would take it back.

## What it misses

- The first silence of a path holds the commands that are on it, and a worker's for up to 2 s more.
- A port that answers probes quickly and only reads or writes slowly is not noticed. Nor is one that adds less than 10 ms.
- A command that is over a second old when a port's notice comes still ends its session, since the notice may have displaced one of an abort. If
  that port is then on standby, only a preemption can show that the command is dead.

## Wrong guesses

- I first counted a loss as it happened, if another session seemed to work. When the whole array drops its connections, all but the last to notice seem so.
- Three late probes and 5 ms would have had a starved machine accuse its paths. That was changed before it was seen.
