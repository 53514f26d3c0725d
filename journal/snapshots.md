# Snapshots: several versions of a MiB

## The problem

A hosting company clones every disk from a template and snapshots it every night. Without snapshots of our own it must put
qcow2 on top. Measured through qemu-storage-daemon 7.2, a first write and flush then took 1.84 ms with a tuned overlay and
4.23 ms with the default one, against 0.71 ms for an overwrite (a 200 us array, on two cores of a busy machine). A guest on a
socket could not be backed up at all.

Whatever we build must keep P2 literally true, so that `check` can prove it: each block is in exactly one entry of one file.

## The decision

A MiB may have several *versions*. A version is a map entry, an *epoch*, and a mask of the 4 KiB pages that it defines. A
snapshot is a name for an epoch. [docs/format.md](../docs/format.md#versions) has the bytes.

| Operation | All that it does |
|---|---|
| Snapshot | raises the epoch in memory, waits for older requests, and writes one page, the *table* |
| Remove, roll back | write the table |
| First write to a page | writes the page, and then one journal record |
| Changed blocks | takes the union of some masks |

[snapshot-commands.md](snapshot-commands.md) says how a command reaches the holder. Clones and the early answer are not built.

## Other designs

| Design | Why not |
|---|---|
| A map for each layer | A snapshot must allocate a map. Deleting the oldest moves every entry, 4 million for 4 TiB, and frees map blocks under a running guest. |
| A hidden file for each layer | 65,536 files give 6,000 images nine snapshots each. A merge moves blocks between files under two leases. |
| Sub-blocks of 64 KiB | They need a second allocator, compaction and 16 times the entries, and masks all the same. On traces of ext4 they saved 4 to 15% for system work, about half for a production VM, and 86% at best. |
| Copying the MiB up at its first write | It needs no masks. But 1,000 pgbench transactions would copy 940 MiB to write 38, and their list of changes would be 28 times too long. |
| Copying old data out first | A first write takes four round trips, and clones need a second mechanism. |

The price of versions is paid at deletion, when the collector fills newer versions from older ones: 907 MiB for those 1,000
transactions.

## Decisions made while building it

### Only the root has counters and a mark of the journal

The first design gave each plane's header its own. A model showed two losses. With a header written and the root not, replay
skipped an `open`, and `newest_epoch` stayed low. And a restart begins its journal at the root's mark, so a header could take
new records for old ones. Now replay applies every record to a header, as to a leaf.

### A new header is first written empty

The plan was three rounds of writes: new leaves, then headers, then the root. An empty header names no leaf, so it can go out
with the empty leaves, and the real header with the root. A checkpoint keeps its two rounds. A header is written only when it
changes, except by a replay: a dead host may have written one copy, and nothing else would ever write the other.

### A record changes only the version that it was made for

A reader on another host lays the writer's journal over leaves that it loads later. If an entry was dropped and used again in
between, an old `own` would show a page that the new block never got.

| Option | Cost |
|---|---|
| Read on in the journal after loading each leaf | two more round trips for each cold leaf, and no help to a repair that has a broken journal |
| Put the epoch into each record | not enough: a version of zeros can be dropped, and opened again in the same epoch with a block |
| **Put in the epoch and the block, and act only if both match** | none, since the fields were unused |

That left one case: a version with no block and no pages, which gains a block, is dropped, and comes back. So `open` carries a
run of pages, which may be empty only with a block. A trim is then one record and not two. `record_effect_test.cc` tries every
journal of seven records over a leaf of every age.

### Three changes to the planned records

- **A wide `discard` is of one entry.** The model had only those, while plane 0 discards ranges. Replayed over a later leaf, a
  range would also catch a version that got its block afterwards, and make its mask whole. Zeros would then hide older data.
- **`drop` never takes a discarded block.** That belongs to the tidier, which may be freeing or reviving it.
- **A row of the table has an `identity`.** The request's id is the same for all disks of a group, so it cannot show that a
  stream of changes is meant for this one.

### Wide leaves are cached without their empty entries

By arithmetic from the traces, a host with 125 disks of 16 snapshots needs 13 to 140 MiB so, and 170 to 1,370 MiB otherwise. A
changed leaf still counts as a whole page, since that bounds a checkpoint. A request may need a leaf of each of 250 planes, more
than a small cache holds, so a load pins its MiB.

### A hole is a MiB with no block, not one with no data

Over a hole a new version takes every page of its zeroed block at once, and a write needs one round trip. The obvious test for a
hole is that no page comes from a block. That loses a write: one from before the cut may be on its way into an older block whose
mask is still empty, and the new version would hide it.

### Smaller ones

- New versions take [dirty blocks](collector.md#dirty-blocks).
- Part of a page is merged with the older data, which is read twice, side by side. With one read, a misread became permanent.
- A trim over a snapshot can need a map block. It lets go of its range, waits for space, and starts again. A truncate does not
  wait: its size stands, and the next change clears the rest.
- `fallocate` fills holes and leaves shared MiB shared. Otherwise it would double the image after each snapshot.
- The seal waits on the range lock's own queue, which every request and every worker's shortcut is in already. That costs a
  request one counter.

## What the tests showed

- The refactoring of the map into `Leaves`, `MapCache` and `RecordEffect`, with planes added, left the fingerprints of 300 seeds
  equal. So did adding reads and writes through versions. So a file with no versions sends the same commands at the same times.
- In the simulation a first write over older data takes two round trips, on the core and on a worker. An overwrite takes one, and
  so does a write into a hole. Nothing has been timed on real processes.
- 1,500 seeds in which users also take, read and remove snapshots, under every fault, found nothing. When other changes had shifted their timing, one of them found
  [a restart that hung](bugs/a-restart-scrubbed-versions-before-its-journal.md). Each new guard has a directed scenario or an exhaustive test that fails without it.
- A wrong guess: at seven operations the exhaustive test reported that closing a gap between branches misleads a clone. The test
  had given the clone the new table with its old leaves. A clone reads the table once, before any leaf, and that rule turns out to
  be needed for safety, not only for speed.

## What the next parts can call

| Header | What it has |
|---|---|
| layout/sight.h | `Sight`, `Viewers::of`, `first_private_epoch`, `drop_dead_branches`, `close_gaps`. For a deleted template, reset `Viewers::image`. |
| layout/versions.h | `resolve`, `sees_a_block`, `changes_between` (diff, send), `judge_version` (collector; also "what deleting would free") |
| layout/snapshot_table.h, snapshot_request.h | the table, `check_snapshot_name`, `SnapshotRow::identity` (for `receive`), `encode_request`, `decode_request`, `fail_with`. A request names at most 32 files. |
| volume/snapshots.h | every command, from any host. The requests `make_clonable` and `flatten` have numbers, and `SnapshotWorker` refuses them. |
| map/snapshots.h | `take_snapshots(files, name, request)`, `remove_snapshot`, `roll_back`. The caller holds a Pass for each file. The first two need no `touch`. |
| map/epochs.h (`map.epochs()`) | `table()`, `viewers()` (with cuts and failed writes), `take_turn()`, `write(table)` for any other change: clonable, closing, `close_gaps`. Call `map.settle_table()` first. |
| map/content.h | `outwait_earlier_requests` |
| map/journalled_map.h | `load_index`, `skip_holes`, `skip_absent_wide_leaves`, `versions`, `make_room_for_a_version`, `open`, `own`, `drop` (false if the version has changed), `record_about`, `commit_with_a_ready_block` |
| map/versioned_io.h (`content.versioned()`) | for a fill: `is_reserved`, `reserve(logical, pages, target)`, `finish`. A fill must share the range lock, which is private to Content. |
| tests/simulation | `PlaneDriver` (scripts of steps), `CheckedSnapshots` (checked against the file's history), seeds from 90,000,001 |

Where the code differs from the design: wide records name their epoch and block, so a reader need not read on after a leaf; `open` has a run of pages;
a wide `discard` is of one entry; `drop` leaves discarded blocks to the tidier, so collect after freeing; rows have an `identity`.

## Not built

- **Clones:** a root with an origin gives `Code::unsupported` (`Epochs::load`). To lift that, teach the origin to `read_scattered`, `locate_in_versions`, `may_have_data`, `has_data`, `seek`, `skip_holes` and every bound by `mapped_end`. A daemon refuses to delete a file that has a named snapshot, and deleting one discards its closing ones. `check` and the repair know nothing of origins.
- **Speed:** a worker declines a first write that spans two MiB. Replay loads wide leaves one run at a time. TSan has not seen versions.
- On a full volume, a truncate under a snapshot succeeds, and then every change of that file gets ENOSPC until a block is free.
- A restart that gives an untouched file with versions straight back leaves it `unclean`, so a reservation beyond its end is freed, as after a takeover (journal/bugs/a-restart-scrubbed-versions-before-its-journal.md).
