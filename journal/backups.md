# Reading snapshots, and backups

## A reader that nobody starves

A snapshot is read on any host, with no lease, while its image's holder trims, truncates and collects. The first design was that of
the live image: read the lease after each read, and start again if `reuse_count` or the tenure has moved. Every batch of frees and
every truncate moves it. In the simulation a writer that raises it without pause kept a slower reader from ever finishing.

| Option | Why not, or why |
|---|---|
| A reader lease | It keeps the collector out for the hours of a backup, and a dead reader needs a takeover. |
| A counter that only the collector raises | The lease record is full, and a busy collector would still starve readers. |
| Give up after 64 attempts, as for the live image | A backup then fails on just the nights on which much was deleted. |
| **If the count has moved, load the map again and compare the versions of the MiB that were read** | Only a change of those very MiB repeats a read, and each can change only a few times. |

The comparison is sound because a version that a snapshot sees only gains pages and then goes for good. Two equal readings of leaves of
any ages therefore show what the checkpoint held in between. Comparing *answers* would not do: a fill and a drop between the loads of two planes'
leaves show a hole, and that can happen twice.

The reader reads no journal. A snapshot is in the table only after a checkpoint that has all of it, and the collector checkpoints its
fills before it drops anything. So a dead writer holds up no backup.

The tenure must be compared too. A power cut can take back the one written copy of a table whose writer has died. The next holder finds
equal copies, raises nothing, and overwrites.

## IMAGE@NAME has no state but its node

An opening of a snapshot conflicts with nothing, so it has no handle, no lock table and nothing to resume. The node, which names file, epoch
and identity, is all that a restart must keep. The mode is the image's own, as on a read-only mount: with the write bits cleared, a copy
made by `cp` would be an image that its guest cannot write.

## What `receive` does with a bad stream

A stream shows that it is whole only at its end.

| Option | Why not, or why |
|---|---|
| Write in place, and roll back after a failure | A plain file cannot roll back. A receiver that is killed, as when ssh drops, leaves the image half done. |
| Copy the image, write to the copy, and rename | Without reflinks the time and the space follow the size of the image. |
| Keep what is overwritten, to undo it | It reads as much as it writes, and needs a flush before each batch. |
| **Keep the stream beside the image until it is verified** | It writes the changes twice. A bad stream changes nothing, on either kind of target, by the same code. |

A new image needs none of this: it has no name until it is whole and has its snapshot.

## Speed

`./dev bench send`, on a 200 us array. The machine had a load of 50 to 80 on 32 cores, so trust only the ratios.

| A full send of 1 GiB | MiB/s, by round | The bare LUN's median | Ratio |
|---|---|---:|---:|
| First version: reads may move to workers | 467, 405, 366, 474, 365 | 868 | 0.47 |
| The last worker's session carries the data, if it has one | 537, 699, 561, 688, 587 | 868 | 0.71 |
| All on the core | 762, 552, 553 | 863 | 0.64 |
| **The same, with buffers that begin at a page** | 846, 823, 869 | 819 | **1.06** |

The first two rows come from one run, and led us to blame the workers. The kernel passes FUSE 256 pages at a time, so each MiB in an unaligned buffer came as two requests in a row.
They met within a sector, so the daemon copied both, and no worker could carry either. Alignment alone took a send from 710 to 1,010 MiB/s in three
alternating rounds, and the core's time from 0.66 to 0.30 s for each GiB. Workers were not tried again after that. They may pay where one host sends many images at once.
The allocator's own aligned memory cost 250,000 page faults for each GiB, where plain memory cost 20,000.

1,024 changed pages took 146 ms in an image of 4 GiB, and 207 ms in one of 4 TiB, where they lie under 16 groups of leaves and not 3.
The list of changes reads every wide leaf. So its time follows the area that was ever rewritten under a snapshot, at 4 KiB for each 100 MiB and plane.

A guest on the same host had a p99 of 19 ms beside a full send, and 7 ms without. That misses the aim of 1.5 times. A reader counts as another image, and so may have 2 MiB in
flight. Smaller reads, and fewer, while a guest is active, have not been tried.

### Why a neighbour waits

A snapshot is read on the core's session, as are all quiet guests on files, and nothing overtakes a MiB there. Guests on sockets have other sessions, and their median did not move.
These are single runs on a busy machine at 200 us, where a calm guest on the mount had a median of 0.29 ms.

| | The guest's median, ms | The send, MiB/s |
|---|---:|---:|
| As it is | 2.01 | 887 |
| [Four reads of 128 KiB at a time](patches/short-reads-of-snapshots.patch) | 1.01 | 531 |
| [On a worker's session](patches/snapshots-on-a-workers-session.patch) | 0.49 | 732 |
| Both | 0.50 | 443 |

The second patch was then timed twice, in three alternating rounds each.

| | The guest's p99 without it, ms | With it | The send without it, MiB/s | With it |
|---|---|---|---|---|
| [Beside other chores](pools-and-listings.md#a-listing-of-sizes), whose busiest time probably met the patch's turn | 2.43, 2.29, 2.96 | 1.96, 2.08, 2.43 | 1,391, 1,363, 1,213 | 1,086, 993, 968 |
| On a shared machine | 2.52, 4.46, 3.82 | 1.25, 2.21, 1.79 | 1,589, 1,143, 1,204 | 1,684, 1,171, 1,427 |

The two disagree on its cost, and it moves the wait to the guests of that worker's session, which was not timed. So it stays a patch, and D60 stays.

## A real guest

`tests/guests/backup_campaign.py` made 50 backups of an ext4 guest on each of the three front ends. In all there were 136 migrations, 133 kills of a daemon
and 67 deaths of the guest's host. Five steps failed with their hosts, and were made again. Every copy equalled its snapshot, passed `e2fsck`, and had all that the guest had synced.

The first run hung for two minutes at a time, and then failed. The script had a snapshot open while another of its threads started
a daemon, whose process then waited for that very mount to close the descriptor.

## Two traps

- "The image is unchanged if no version differs from the base's." A rollback to a size that is no multiple of 4 KiB writes the last page again,
  so the very rollback that the refusal advises was refused. Pages whose versions differ are now compared.
- "The changes are the masks of the versions that one snapshot sees." An append that is under way at a cut lands in the old epoch, beyond the
  snapshot's size. Both snapshots see it, and a copy of the first lacks it. All data beyond the base's size now counts as changed.
