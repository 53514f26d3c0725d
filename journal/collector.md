# The collector

## The problem

Deleting a snapshot only takes its row out of the table. The versions that it alone read stay in the file, and so do older ones
of which a few pages still show through. A fleet deletes a snapshot of every disk each night, so this space must come back by
itself, under running guests, and also when the volume is already full.

## The decision

The collector is a part of the tidier, and has no saved state: the root's `collection_due` is all that survives a crash.

| Step | What it does |
|---|---|
| Survey | walks the wide leaves, and counts the blocks that would come back. That count is what `status` shows. |
| Pass | walks them again in batches: fill, list the garbage, checkpoint, raise `reuse_count`, outwait older requests, drop. |
| End | a survey has found nothing, under one table. Gaps between branches close, and the flag is cleared. |

So a deletion costs three walks. The first plan had one, which noted whether anything was left undone. But that note had five
sources (a reserved MiB, a changed version, a peer's region, a failed fill, a discarded block in a dead branch), and forgetting
the last would close a gap over a version and bring rolled-back zeros into sight. A survey asks the map instead, and gives the true count too.

## Choices

- **A fill reads twice.** A misread would otherwise be written back for good, as was found for parts of pages. It doubles the fill's reads.
- **A fill goes in pieces of 256 KiB** on the background lane, and not through the image's own line, where it would stand before
  the guest's requests. A release of the lease waits for one piece. It makes one record for each MiB.
- **No block is needed to get one back.** The design skipped a fill whose target is zeros with no block. With two older blocks under
  such a target, a full volume would then free neither. Now the older goes into the newer of the two. The last fill gains no
  space, and waits until the pool has a block. Its job rests meanwhile, for up to 16 heartbeats at a time.
- **Waiting for the pool was rejected.** A waiter makes its host hungry, and hunger is a need, so background work would have silent hosts taken over.
- **`tidying` is a promise with a deadline.** A collection keeps the flag up for half of a write's patience after its last freed
  block, and drops it at once when a reader lease or a bad sector stops it. So a guest on a full volume gets ENOSPC, and pauses.
- **Zeros over nothing start no pass.** A guest that trims makes them all the time, and they cost no block. A pass drops those that it meets.
- **The table is written after a raise,** when gaps close. The models have no journal, but a reader on another host could lay an old `open`
  from a gap over its leaves, and load the new table afterwards.

## Space on real writes

Traces of ext4 were played through the mount, with a snapshot before each phase. A write was left out if its phase had written all its pages
already, and the database's phase came without its loading. Each figure is what arithmetic on the traces had predicted.

| | Install | Add servers | Upgrade | A day of logs | A second | 1,000 transactions |
|---|---:|---:|---:|---:|---:|---:|
| New MiB | 1,053 | 618 | 647 | 169 | 180 | 940 |

The maps took 26 MiB. Deleting all six snapshots gave 934 MiB back in 0.7 s, on an array with no added latency, and left one block for each MiB ever written.

## What went wrong

- A deletion sets the flag, and then writes the table. The collector ran in between, could do nothing under the old table, and went to rest
  with its promise withdrawn. A write then got ENOSPC just after the deletion. It now looks at the table under the table's turn
  before it rests or ends.
- A sweep leaves a file to whoever holds its lease, since every holder used to be a writer or a tidier. A host that had come only to take a
  snapshot left the collection to nobody. Any release now queues the work that it finds.
- Two mutations at first stayed green, although the reader got zeros. Its data had never been synced, so the referee allowed it to lag.

## Dirty blocks

The pool zeroes whatever it holds, and prefers the reserve. So "take a dirty block if there is one" hardly helps: in the simulation 63 first
writes still had 88 blocks zeroed. Versions now have regions of their own, which the pool leaves dirty, and which become ordinary ones
after a minute without use, or when space is short. The scenario allows 8 blocks, and the storm on real processes zeroed none.

Poison in every block would cost the simulation gigabytes. It puts it into a block just before the first command that could show it.

## Requests under many snapshots

Each request used to list and sort its MiB's versions. Now it finds the newest in one pass. `./dev bench many-snapshots` gave 0.82 of
the plain rate for reads before and 1.1 after, and 0.95 and 0.93 for overwrites. The machine was so busy that single rounds fell to 0.72, so this shows no gain yet.
