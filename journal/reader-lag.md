# How a reader with no lease knows that it is not far behind

## The problem

Such a reader follows the writer's last checkpoint, and we promised that it lags by at most 2 s. The
independent check on real processes read zeros 2.07 s, 6-8 s and 10.7 s after an fsync: when the
writer had just stalled, when the reader had just mounted, and after an outage of the whole array.

## Options

1. **Wait while the writer's heartbeat is silent.** The first version. Silence takes seconds to see,
   a new host has seen none, and a writer can beat before it has checkpointed.
2. **Promise less.** We did that first, and the checker grew three excuses. The safety review pointed
   out that this was changing the test to fit the system.
3. **Apply the writer's journal to the reader's map.** No waiting. But those records may not be
   durable, and after a power cut the reader could follow one into a block that has been reused.
4. **Read the journal only to learn how far it goes for this file, and wait for the tail to pass.**

We chose 4. It compares no clocks and judges no liveness, and it takes no block number from a journal.

## The cost

A reader of an image that is growing on another host waits for the next checkpoint, up to a second,
once in 1.5 s. A growing host makes one more compare-and-write a second, to announce its tail. A
reader of an image that is only being overwritten never waits, now not even when its writer is dead.

## Wrong guess

That a bound on lag could be had from periods alone: a checkpoint each second plus a view of half a
second. That holds on a healthy array, which is not when it matters.
