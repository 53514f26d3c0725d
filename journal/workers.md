# One host, all of its cores

**Result.** One thread decides everything, and a busy guest's requests move to a worker thread, which serves whatever simply
succeeds. Eight guests went from 77,000 to over 400,000 reads a second. It holds, but for the sessions: a worker no longer has its
own, but [shares one of a fixed number](fixed-sessions.md) with the core. On a host with swap,
[quiet guests are on workers too](swapped-guests.md).

**The problem.** One thread served all of a host's guests. Eight guests at depth 32 got 77,000 reads a second from it,
and 317,000 from eight QEMUs on a thick LUN. The daemon was at 100% of a core, mostly in system calls.

## The design

The *core* is the thread that there always was. It decides everything, and still serves guests while they are quiet,
because a second thread in series [only adds wake-ups](data-path-threads.md). A *worker* is a thread with an iSCSI session of its
own, to which a busy guest's queue moves. It does only what simply succeeds, and takes everything else to the core.

| Part | What it is |
|---|---|
| `base/threads.h` | `run_on()`: a coroutine goes to another thread and comes back. It is the only way that threads call each other. |
| `device/scsi/remote_path.h` | A worker's session is one more path of the host. The core logs it in, registers it, names it in the slot, probes it and buries it, with the code that it has for any path. |
| `device/paths/session_loan.h` | While that path is well and nothing disturbs the array, the worker may send READ and WRITE on it. Any reply but GOOD goes to the core. |
| `map/shortcut.h` | A handle's reads and overwrites, served from the core's own map under a short lock. To the core it is one long request, which holds a Pass and a share of every byte. |

So there is one new barrier, the *recall*. A release, a discard, a truncate and a fence recall the shortcut, and then wait for it as they
wait for any request. A disturbance of the array recalls the loans.

For [a first write](first-writes-on-workers.md) the core only maps the block. Any write to an array with a volatile cache is the core's,
since it enters the log of unflushed writes. If it is large, its data still travels on the worker's session, so the core copies nothing into a socket.

## Why guests start on the core

A first write needs the core, so on a worker it costs two more wake-ups, and an idle worker would still cost the array a registration.
So a queue moves only when it takes 6% of a core, or when the core's guests take 20% together (`guest/placement.cc`), and comes home
when its peak has faded. A move waits for no request: one that ends after it follows the queue to give its answer. Every message from
QEMU first brings the disk's queues home, so a worker never sees the memory table, the log or the features change.

Two designs were considered and not built. One lock round the whole core, released for system calls, would have needed no change to the
simulation, but every guest would wait for a checkpoint, and for any thread that lost its CPU. A copy of the map for each worker would need
no lock, but costs memory for each and a protocol to fill and empty it. [The mount](fuse-readers.md) measured pinned images against shared maps.

## Pacing on a worker

At 1 ms, a guest at depth 32 still got less than thick's rate, as [before](convoys.md). We tried the cures that were left over, behind
switches ([the patch](patches/workers-pacing.patch), against 9b9e4c5). Thousands of reads a second, and CPU us for each, in three runs on a quiet machine:

| | 1 ms, 1 guest | 1 ms, 8 | 200 us, 1 | 200 us, 8 |
|---|---|---|---|---|
| thick, one run | 21.8; 22 | 162; 22 | 53; 16 | 322; 18 |
| batches of 1, 2, ... 8 | 18.7, 20.4, 19.9; 13 | 162, 168, 161; 16 | 87, 91, 83; 11 | 409, 434, 418; 14 |
| give up the core after each interrupt | 19.3, 19.6, 19.5; 13 | 155, 156, 154; 17 | 89, 85, 89; 11 | 418, 401, 418; 14 |
| and after each send | 20.7, 19.6, 19.8; 14 | 151, 142, 151; 19 | 87, 87, 92; 11 | 403, 367, 438; 15 |
| batches of 2 | 25.1, 24.7, 19.8; 18 | 163, 152, 163; 18 | 87, 75, 98; 11 | 475, 423, 477; 15 |
| no looking at an empty ring | 20.1, 18.3, 20.8; 12 | 156, 146, 153; 15 | 70, 69, 50; 10 | 365, 351, 154; 12 |

Giving up the core, which an earlier entry called a likely cure, is none. Small batches help, at some cost in CPU time. So batches now stay at 2 for
eight turns before they grow, and reach 8 only on a worker that cannot keep up. The third run had its CPUs taken by other tenants for a while.

## What the simulation showed

Random seeds found that a login held up all I/O, but neither of the two ways to wrong data ([bugs.md](reviews/bugs.md)). Both were in the time that news takes to reach
another thread: the core knew of a cache and a worker did not, or a worker knew of a reset and the core did not. Each window is a round
trip wide and needs a rare fault, so every barrier has a scenario of its own in `tests/simulation/scenarios/workers.cc`.

At first every disturbance recalled the loans. No scenario could make that matter: with unflushed writes a resend begins, which recalls
them anyway, and without any there is nothing to lose. It is gone.
