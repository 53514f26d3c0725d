# One pool places guests on workers

**Result.** One `WorkerPool` measures both front ends and places both with one pure function, so each keeps out of the other's way.
With only one of them in use, the rules and their thresholds are the ones that were measured. This holds.

**The problem.** [Rings](workers.md) and [the mount](fuse-readers.md) each had a scheduler, with its own meter and timer. Each filled the workers from the first,
so on a host with both kinds of guest they chose the same threads while others slept. That came from reading the code, not from a benchmark.
And the mount's rules were mixed with its coroutines, where no unit test reached them.

## The design

The pool has two kinds of client. A *queue* is on one thread at a time, and needs only `move_to()` and `destination()`. The *mount* is told which threads
are to read it, and takes its turns by itself (`fuse/reader_rotation.h`). Both report to a `LoadMeter`. The one timer is not set while the host is quiet.

What is new shows only when both are in use:

- The mount's CPU time counts against the threads that read it. So a queue goes to another worker, and leaves a core that the mount keeps busy.
- The mount adds last the workers that queues keep busy. It does not give up one that it has, or the two would chase each other.

## Options

| Option | Verdict |
|---|---|
| CPU time as the only number | The mount would get its workers too late: on a slow array a session is full long before its thread is. |
| Depth as the only number | It is known only at the answer, and a ring's flood must leave the core within a millisecond of being taken. |
| One interval for both | The same share of half the time is a burst of half the size, so one side's thresholds would have to be measured again. |
| **One meter of CPU time and depth, and an interval for each kind of client** | Chosen, and the only one that was built. |

## Still missed

- A host with both kinds of guest has not been measured. Only unit tests show that they avoid each other.
- On a host with [swap](swapped-guests.md), rings are dealt to all workers in turn and never move. The pool does not count their load.
