# Clones: making one, and reading through its origin

## The problem

A hosting company makes every disk from a template. A copy of 40 GiB takes a minute and its space. A qcow2 overlay doubles the
time of a first write with its flush, and one torn table can lose flushed data. [Snapshots](snapshots.md) left room for an *origin*
in the format, and nothing used it.

## Decisions

### The origin is one more map, below the clone's own

`BlockMap::load` loads a MiB of the origin with the clone's own, and `JournalledMap` asks the origin for pages that no version has.
An origin's map may have an origin itself. So the core, workers, views and `IMAGE@NAME` all got clones from five functions. A host has
one `Origin` for each snapshot, whose leaves are cached once. A worker takes the clone's lock and then the origin's.

Loads of one plane, and of the table, leave the origin out. So a replay needs none, and nor does deleting a clone whose origin is lost.

### A clone's `mapped_end` begins at its size

Seven places bound their work by `mapped_end`, among them the truncate, the scrub and `SEEK_DATA`. Each could have asked the
origin too, but two of them have only the root page. A high `mapped_end` was always allowed, so none of them had to change.

### An origin is cut off at its size when it is read

An append that meets the cut can land beyond the snapshot's size. The design scrubbed each new clone. That takes up to three more blocks and a
write, for nearly no clone's benefit. Now a read gives zeros from the origin's size on, to the byte.

A truncate of a clone writes versions of zeros, as under a snapshot. A field "the origin ends here" would be quicker, but each
of the clone's snapshots would need its own.

### The first clone waits for fills

The design only checkpointed before it marked a snapshot `clonable`. That is too little. A fill that is under way, or that begins
during the table's write, ends after the checkpoint and makes garbage of a block that a clone's cached leaves still lead to. In
`a_first_clone_meets_a_fill` the clone then read another file's bytes. Now the holder pins the snapshot in memory, waits for earlier
requests, checkpoints, and writes the table. The scenario fails without any one of the first three.

### A clone has its two index blocks from the start

Its first write then needs nothing that a snapshotted image does not. `stat` counts them, since tar takes a file with no blocks for
one hole. So a quota counts 2 MiB for a new clone, and none of its origin.

### A repeated command knows its clone by the time

After a restart of the daemon the name may be taken, by this command or by a rival's clone of the same snapshot. Two VMs must not
both be told that it is theirs. The command's time, in nanoseconds, becomes the clone's time of modification, which costs no write.
If the clone has been written since, the command says that the name is taken.

## What the tests showed

A clone's history in the simulation begins with its image's, as the snapshot's command could have read it. So the ordinary users
and all their checks apply. 1,900 seeds of five kinds found nothing wrong with clones, and
[one bug of snapshots](bugs/a-snapshot-hid-a-full-volume.md).

## Times

These are three rounds with a 200 us array, on 32 cores at a load of 40 to 50. So they are upper bounds, and no comparison.

| `./dev bench` | Figure | Rounds |
|---|---|---|
| `clone` | a snapshot of a full 4 TiB under 5,000 requests a second, ms | 50, 55, 26 |
| | its first clone, on the holder, ms | 86, 49, 42 |
| | a later one, from another host, ms | 54, 53, 83 |
| | the longest request meanwhile, ms | 13, 10, 17; with no command 8, 12, 10 |
| `many-clones` | 1,000 from 48 hosts, s | 5.4, 6.2, 5.9 |
| | commands for each, with heartbeats and zeroing | 103 |

That guest writes to only 64 MiB, so its snapshot has few leaves to checkpoint.

A read of an origin takes one command on a worker, at any depth. One short round of `clone-reads` on a socket gave 14.8 us of the daemon's CPU for a
plain read, 14.7 for a clone's, and 15.2 through eight clones.

`storm-clones` has run only in its quick form. A first write cost what one over a snapshot does: two round trips, and 4.5 to 6 commands.
Its subject `overlay` is tuned qcow2 over a raw template. At first that sent one command for each write on a socket, since its guest saw no write
cache and never flushed, so no table was ever written. Now its guest switches the cache on.
