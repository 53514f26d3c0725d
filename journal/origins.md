# Keeping a clone's origin, and flattening

A clone reads blocks that belong to another file. Before this work the tidier freed a deleted template whole, and nothing ever removed a closing snapshot.

## When may a deleted snapshot go?

| Option | Cost |
|---|---|
| Count the clones in the origin's table | every clone and every removal needs the template's holder, and a crash leaves the count wrong |
| Scan the file table at each removal | 1,000 scans for 1,000 clones |
| Remember one clone, and scan again when it goes | the same, if they are removed in the table's order |
| **One walk that rests at each clone** | one scan in all on each host that has the job, and one number for each snapshot |

The last works because a closing snapshot gets no new clone: `spec/clone.pml`. A lease that cannot be read stops the walk as a clone does.
The walk needs no lease, and saves nothing. The root keeps `collection_due` for as long as a row is closing, so today's sweep finds the work after any crash.

The job looks every 16 heartbeats at most. That alone would break P7: a host could delete the last clone, and be told that the volume is full.
So the remover posts the origin's notice, and keeps its own flag up for four heartbeats.

A deleted template is collected with its image as no viewer. If its table cannot be read, the walk looks for a clone of any epoch, and the file goes only if there is none.

On two daemons, on a machine at load 40, 1,000 clones of a deleted template were removed in 12 s, and the template was gone 5.5 s later. That was one run.

## Flattening

It is a turn of the tidier, and its only state is a flag in the root. So migrations, takeovers, restarts and unmounts needed no code.
The command reads its progress from the holder's checkpoints, and needs no channel to that host.

- **The block.** A copy must be durable before its `map`, since a zeroed block in plane 0 would hide the origin. The pool lent only dirty blocks, and a new volume has none.
  Mapping and discarding a block in one step was considered, but a crash can keep the first record alone. Whether a block is ready is known only in its owner's memory, so the pool now calls one dirty and lends it.
- **Where the copy goes.** It could go straight into a version that has a block, which would save a second copy of each MiB that the guest has touched.
  That needs reservations and the range lock, and does not serve a snapshot. The collector merges them afterwards instead.
- **A clone with clones.** Its root could lose the origin at once, with only the lease keeping that alive for stale views. But the mender rebuilds a lease from the root. So the end waits.

One GiB of data in a clone of 4 TiB took 5.0 s while a program held it, and 9.8 s while it was stopped, since brief turns leave gaps. One byte took 0.6 s. Each was one run at load 40, with no latency at the array.

Every crash point of both operations passed once in full: 7,550 runs for a flattening that frees its template, and 1,691 for deleting a template. That took 327 s of a core, so CI takes a sample.

The seeds found two mistakes at once. An origin can end at any byte, and the copy sent a read of part of a sector. And a later turn at a deleted file read its table after the index had been freed.

### A sparse clone of clones

A walk skipped only the stretches that had no map. So one block made it visit each MiB of 250 GiB, through every origin, in turns of 100 ms that each opened all origins again.
It now also skips the groups of leaves that do not exist, and the leaves that were found blank. A writer's own map is walked as before, since a blank page there may have a first write under way.

| 3 TiB at depth 5, in [alternating rounds](pools-and-listings.md#a-listing-of-sizes) | Seconds before | After |
|---|---|---|
| `atsfs flatten` | 9.40, 9.61, 9.62 | 0.67, 0.66, 0.66 |
| `qemu-img map`, which seeks for data | 3.25, 3.22, 3.23 | 0.09, 0.08, 0.11 |

## The repair

`check/repair/verdicts.cc` has five rows that vouch for a file, and any other state is set aside. They replace nine scattered conditions.
Its test states the rule from the other side, as the ways in which a write can be missing, and compares the two over all 864 states. A map's own losses are still found entry by entry.

A clone is as doubtful as its origin, and that must be known before a page is planned. So a volume with clones gets one more walk over its maps.
The design set a clone aside if its origin's table was lost. It still is, but the new table gets a closing row for each epoch that a clone names, so the clone can be read.
A clone whose root is lost takes its origin from its lease, and gets a new index at its next write.
