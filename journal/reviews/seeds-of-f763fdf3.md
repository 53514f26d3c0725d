# New seeds of f763fdf3

Of 100,000 new seeds, six were red. None lost a write or gave a wrong answer. Three are delays of the product, and three are mistakes of the simulation. All six are new, and open.
The verdicts are model-labelled, from the traces and the code, by a reader who had written none of it. None was tried on real processes.

## What ran

The green seeds held 175 million requests and 205,935 takeovers. Each range counts up from its first seed.

| First seed | Kind | Seeds | Red |
|---|---|---|---|
| 3,300,000 | ordinary | 10,000 | 1 |
| 53,300,000 | zeroing ahead | 3,000 | 0 |
| 63,300,000 | few keys | 3,000 | 0 |
| 171,300,000 | destroyed pages | 14,000 | 0 |
| 190,300,000 | snapshots | 12,000 | 0 |
| 194,300,000 | clones | 8,000 | 0 |
| 198,300,000 | many early records | 6,400 | 0 |
| 199,300,000 | snapshots and destroyed pages | 5,000 | 1 |
| 203,300,000 | paths that come and go | 2,500 | 0 |
| 303,300,000 | shared keys | 2,500 | 0 |
| 373,300,000 | shared keys and destroyed pages | 3,200 | 0 |
| 403,300,000 | refused sessions | 2,500 | 0 |
| 503,300,000 | slow zeroing | 2,500 | 0 |
| 574,300,000 | slow zeroing and destroyed pages | 3,200 | 0 |
| 1,003,300,000 | long errors | 3,200 | 0 |
| 1,090,300,000 | long errors and snapshots | 7,000 | 2 |
| 1,172,300,000 | long errors and destroyed pages | 8,000 | 2 |
| 10,003,300,000 | timed fencing | 4,000 | 0 |

## The red seeds

| Seed | It said | Verdict | Cause |
|---|---|---|---|
| 1172307069 | P9: waited 5.4 s for its own image | The product, [D440](../bugs/a-checkpoint-waits-for-a-new-files-lease.md) | A checkpoint waited for a new file's destroyed lease, whose mending waited for a stalled peer's takeover. The journal filled. |
| 3300458 | P9: a reset with no cause | The product, [D441](../bugs/a-login-cut-short-leads-to-a-reset.md) | A peer's reset cut three logins short. The host blamed its paths, and preempted a good one. |
| 199301546 | P9: a reset with no cause | The product, [D442](../bugs/a-mender-resets-after-losing-its-turn.md) | Two hosts began to mend the slots. The one that lost its turn sent its reset all the same. |
| 1172305422 | P9: a reset with no cause | The checker, [D443](../bugs/referee-blames-a-second-mending.md) | An injected read error ended a mending of the slots. The next one's reset was rightful. |
| 1090300356 | progress: neither serving nor gone | The checker, [D444](../bugs/calm-phase-outruns-its-deadline.md) | The last request returned 0.6 s before the deadline, and the check wanted 1.2 s more. |
| 1090306089 | P5: not recovered in time | The injected fault, [D445](../bugs/tripwire-sticks-a-heartbeats-flush.md) | It stuck a heartbeat of the only recoverer, which P5 does not cover. |

## What came after the complaint

A run ends at its first broken promise, before the files are read back. So each red seed was also run to its end in a debugger, with the same program.
In the first four, the one check that had objected returned at once. In the last two, the calm phase had 120 s more.
All six then passed every other check: each file read back rightly, and `atsfs check` found nothing.

## Not settled

In 1090300356 a handoff still kept a writer out after 68 s. Its minute is counted in the successor's heartbeats, and that host's clock ran at 0.84, which would make it 71 s. That is by reading alone.
