# One host, all of its cores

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
| `image/shortcut.h` | A handle's reads and overwrites, served from the core's own map under a short lock. To the core it is one long request, which holds a Pass and a share of every byte. |

So there is one new barrier, the *recall*. A release, a discard, a truncate and a fence recall the shortcut, and then wait for it as they
wait for any request. A disturbance of the array recalls the loans.

For [a first write](first-writes-on-workers.md) the core only maps the block. Any write to an array with a volatile cache is the core's,
since it enters the log of unflushed writes. If it is large, its data still travels on the worker's session, so the core copies nothing into a socket.

## What the simulation showed

Random seeds found that a login held up all I/O, but neither of the two ways to wrong data ([bugs.md](bugs.md)). Both were in the time that news takes to reach
another thread: the core knew of a cache and a worker did not, or a worker knew of a reset and the core did not. Each window is a round
trip wide and needs a rare fault, so every barrier has a scenario of its own in `tests/simulation/scenarios/workers.cc`.

At first every disturbance recalled the loans. No scenario could make that matter: with unflushed writes a resend begins, which recalls
them anyway, and without any there is nothing to lose. It is gone.
