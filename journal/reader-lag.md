# How a reader with no lease keeps up with a writer

**Result.** A reader lays the writer's journal records over the last checkpoint, so no read waits for a writer, and one that is
open for writing lags by nothing. This holds; our earlier choice, which was to wait for the writer's next checkpoint, did not.

## The problem

We promised that such a reader lags by at most 2 s. The independent check on real processes read zeros 2.07 s, 6-8 s and 10.7 s after an fsync: when the
writer had just stalled, when the reader had just mounted, and after an outage of the whole array. Later it turned out that the target of a
[migration without locks](migration-without-locks.md) may not lag at all.

## Options

1. **Wait while the writer's heartbeat is silent.** The first version. Silence takes seconds to see,
   a new host has seen none, and a writer can beat before it has checkpointed.
2. **Promise less.** We did that next, and the checker grew three excuses. The safety review pointed
   out that this was changing the test to fit the system.
3. **Read the journal only to learn how far it goes for this file, and wait for the tail to pass.** What we had up to 029c4ce. A reader of a growing image
   waited up to a second, and behind a dead writer for the stale window. So that QEMU could still start, it grew a second look for just the wanted bytes,
   partial views, and a second line to wait in. With no lag allowed, each read of a migration's target could have waited that second.
4. **Checkpoint at each fsync.** Every guest would pay two page writes and two flushes for the sake of a rare reader.
5. **Apply the writer's journal to the reader's map.** Chosen.

On real daemons at 1 ms, with a writer that makes some 70 first writes a second; the median and the longest:

| | 3 (029c4ce) | 5 |
|---|---:|---:|
| Open the image and read its header, 30 times | 872 ms, 996 ms | 35 ms, 42 ms |
| A read through a descriptor that is open for writing, 100 times | 2 ms, 793 ms, and stale | 7 ms, 9 ms |

## Why we had rejected it, and what makes it safe

The records may not be durable. After a power cut the takeover finds the block free, another file gets it, and nothing in the lease record has changed.
But a block that a writer has mapped leaves that writer only by a free, which raises `reuse_count`, or by the writer's end. So after each read the reader also
reads the writer's slot, if the journal gave it any block. We had missed that one more read is all it takes.

A journal that seems to end early could show a mapping without its discard. The root page says how far the journal went, and a discard is
published before its block is freed, so such a reading is thrown away.

The records are not replayed into the map, which would load a leaf for each. They lie over it in a table of their own.

## The cost

With no writer, nothing: the lease record that follows each read already shows that none has come. (It must also show that a tidier has not become a writer,
which keeps its tenure.) With a writer elsewhere, an open reads its journal, and a read through a descriptor that is open for writing makes three more round trips. The writer does nothing.

Since no read waits for a silent writer, none needs its takeover. A guest with no locks that is started within the grace reads at once. At first its writes then failed
until the grace had passed, which no booting guest survives. Now its first write waits while the holder is silent, and is refused as soon as that host beats again.
The price: such a write to the image of a host that has only stalled ends that host at the grace, as one that came after the grace always did.

The first reader asked the journal's other copy for each page that one lacked. A busy writer had always written it meanwhile, so the reader chased it:
one read took 93 ms in the simulation, some 450 round trips. It now reads each copy of a stretch once.

## Wrong guess

That a bound on lag could be had from periods alone: a checkpoint each second plus a view of half a
second. That holds on a healthy array, which is not when it matters.
