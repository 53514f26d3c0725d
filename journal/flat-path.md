# The flat path: from a worker's request to the array and back

**The problem.** A quiet first write ran 122 us of our own code in series with its one round trip, and a busy worker needed 10.5 us for a read.
A model that sent the same three commands ran 13 us. The request crossed about ten coroutines and its record eleven for each copy.
Each step between them went through Asio's queue, and so through another `epoll_wait`. Each wait for the socket cost an `epoll_ctl`.

## The design

| Part | What it does |
|---|---|
| A turn of the loop | The data path's descriptors stay in Asio's epoll set, and are called directly. Steps run with no system call between them. Each socket is written once, at the end of the turn. |
| `Callback` | A member function that passes for a suspended coroutine. So a request is a small state machine, and still waits in the same lines as the core's coroutines: the window, the image's share, the journal's mark, and the way to another thread. |
| One path for each layer | `GuestDisk::start`, `Shortcut::start`, `Channel::start`, `SessionLoan::start`, `SharedSession::start`. Their state comes from the thread's free list. The coroutines that they replace are gone, and the simulation drives these. |
| What is still a coroutine | A request that crosses a block or reads from several versions awaits one `Piece` for each command. So do a write on an array with no FUA, the second visit of a write over a snapshot, and all trouble. |
| The record | On a visit, both copies of the journal's page go through the worker's loan, as its data does. They remain the core's commands. |
| Sessions | Five more are spare until a worker that shares a session has 16 commands in it. They stay for ten minutes, within the host's share of keys, or [of the assumed limit](bugs/sessions-on-demand-took-the-last-key.md). Not under a given initiator name: the array would have to admit more names, and those of added paths would change. |
| Visits under load | A polling worker mapped its own batch of first writes. That [proved slower](busy-rates.md#first-writes), and is gone: a busy worker asks the core, and a quiet one waits up to 100 us for the baton. |
| Polling | A worker that takes 40,000 requests a second stays awake for 400 us after each answer. Other threads then reach it with no system call. |

## First writes: three designs

| | Format | What it risks | Verdict |
|---|---|---|---|
| Lent blocks, and a journal lane for each worker | New. Replay, `check` and other hosts' readers must merge the lanes. | Each release, discard, snapshot and checkpoint must first collect from every lane. | Not built. [Its patch](lending.md) matched thick, without a replay. |
| A file belongs to one thread | New. The lease names a ring. | One guest with four queues is held to one thread, and each move is a new tenure. | Not built, and not measured. |
| **The worker appends to the one journal, under the core's baton** | None | The baton is one lock for the host. | Built |

The last changes no step and no order, so the crash points are those of any first write:

| When | What is left | Why that is right |
|---|---|---|
| The host dies with only the record written | A zeroed block in the map | It reads as the hole did, and nothing was answered. |
| With only the data written | A dirty free block | Its region was not released cleanly, so it is zeroed again. |
| With one copy of the page, or a torn one | Either of those | The answer waits for both copies, and for all earlier pages. |
| The loan is recalled, or the connection lost, with a page in flight | The core waits until no copy can land, and sends the same bytes by its own path. | A page is sent with all that it will ever hold. |
| The worker stops after its visit | The core sends and receives the page within 50 ms. | The command is the core's. |
| The worker stops during its visit | The core waits for it, as for its own thread. | A step blocks on nothing. Once the core wants its baton no other visitor comes in, so a heartbeat waits for one visit at most. |

`atsfs-sim crash-points workers_first_writes` and `workers_early_answers` stop the host at each of 28 and 29 steps in each manner, and again in the recovery: 2,709 runs.
No crash point had run a worker before.

## Figures

**No change was timed well by itself.** The one run on 32 cores had up to 32% of its time stolen, so its differences show nothing. It had the ring proxies that take requests by themselves, sockets and 200 us, and came before the visits under load were limited to polling workers.

| 16 guests, thousands a second: median (range) of three disturbed rounds | Reads | Overwrites | First writes |
|---|---|---|---|
| Thick | 198 (124 to 482) | 431 (187 to 458) | 157 (149 to 336) |
| The flat path, nine sessions and polling | 239 (175 to 456) | 614 (190 to 714) | 139 (129 to 253) |
| with no polling | 218 (172 to 279) | 390 (197 to 568) | 252 (154 to 254) |
| with four sessions | 187 (168 to 232) | 240 (197 to 293) | 143 (131 to 235) |
| with visits by busy workers | 421 (214 to 488) | 208 (149 to 209) | 268 (137 to 309) |
| and 30 us of patience for the baton | 239 (198 to 645) | 337 (221 to 498) | 235 (212 to 288) |

The last two rows cannot differ from the second in reads or overwrites, which shows the noise.
Later in that run nothing was stolen. The second row then made 650,000 reads and 651,000 overwrites in one round, and 257,000 and 302,000 first writes in two, all under a profiler and with no thick beside it.

| The storm, single rounds, with no calm one of thick | p50, ms | p99, ms | CPU, us |
|---|---|---|---|
| The record goes by the core's path | 0.86, 0.86 | 1.66, 1.47 | 235, 236 |
| It takes the worker's way | 0.87 | 1.52 | 241 |
| And a quiet worker waits for the baton, and one worker has all quiet rings | 0.81, 0.86 | 1.39, 1.47 | 211, 231 |

So the record's short way **showed no gain**, and should go if a calm run agrees.

The rest are rough, from six cores of a busy machine.

| Trial | Result |
|---|---|
| The flat path alone, behind the earlier ring proxy: a quiet first write, three rounds | The median fell from 1.06 to 1.00 ms, and CPU time from 483 to 440 us. One round of the three was slower than before. |
| One worker for all quiet rings, in place of three | 310 us of CPU time against 334, and the same median. Not adopted: a flood would then begin beside every quiet guest. |
| A profile of a quiet first write | The worker runs about 43 us of its own code, the front end included. No function has over 2%, and the smallest cost 0.7 us each, so the code is still cold. |
| A profile of 110,000 reads a second on one worker | Of 7.9 us each, 2.0 are idle polling, 1.6 the socket's calls, 1.4 waking the proxies, 0.6 the copy, and 0.6 the Shortcut and the loan. |
| A profile of the core as it maps 90,000 blocks a second | The step takes 0.9 us, two thirds of that in misses on the map that the worker has just read. Batches are small at that rate, and sending and waking take another 3. That is why a worker under load was made to visit. |

## What is left

- **Time each part by itself on a calm machine.** The visits under load [have been](busy-rates.md#first-writes).
- **The number.** A request now wakes a ring proxy twice, which the model and a thick LUN do not. Our own code is the smaller part of what is left.
- **Cold code.** A quiet first write runs about 195 functions with 49 KiB in all, spread over the whole program. Linking them side by side needs `-ffunction-sections` and a list of symbols. That [has since been done](cold-wake.md).
- A write over a snapshot or an origin still makes a second visit, through coroutines. On an array with no FUA, the record goes by the core's path.
- The tail with cold maps and an empty reserve is [now measured](cold-wake.md#when-nothing-is-ready). At 20 ms of latency its percentiles would count round trips, but the benchmark then waits hours for the reserve: give it `--zero-ahead 0`.
