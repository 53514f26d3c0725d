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
| Sessions | Five more are spare until a worker that shares a session has 16 commands in it. They stay for ten minutes, within the host's share of keys. |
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

On a quiet host, a worker now runs about 43 us of its own code for a first write, the front end included. That is a rough profile on a busy machine.
