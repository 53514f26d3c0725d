# Trying to break clones, reading ahead and the new tickets

The reviewer wrote none of this code, and used real daemons as the manual says. The scripts were run once, and are not in the tree.

## Found

**`ticket --last` after a rollback gave the snapshot's ticket.** A script that saved a guest, rolled its disk back and then asked for the
guest's ticket got a good one, for memory that was newer than the disk. The command took the first ticket of the list, where a rollback
enters one too. It now needs the ticket of the latest hold to be good. Comparing with the snapshots' tickets in the command was considered,
but fails once that snapshot is deleted. The test is `test_a_rollback_leaves_no_ticket_for_the_guest_that_ended_last`.

Two things stay as designed:

- If another guest has run since, `--last` gives that one's ticket, and a ticket for the wrong memory is believed. The manual now says so.
- A file may be named `t@next` beside a snapshot of that name. A read then gets the file, and `atsfs clone` takes the snapshot.

## Clones against a model

Five threads each drove a family of images from three hosts: clones, writes of any alignment, series and parallel bursts of small ones, trims,
truncates, snapshots, rollbacks, flattening, deletes, renames, `diff`, `send`, `receive` and `SEEK_DATA`. Offsets reached up to 1 TiB.
A step is a draw, and some draws found nothing to act on. The first two rows ran on a slightly earlier build.

| Steps | Conditions |
|---:|---|
| 1,721 | No faults |
| 1,912 | A full volume and a quota; 105 changes got `ENOSPC` |
| 5,523 | 36 daemons killed or restarted under load; 6 hosts killed with files open and synced |
| 3,546 | 33 restarts; 5 power cuts to all hosts and the array's cache |
| 2,838 | Chains of 8, an array with no FUA whose UNMAP leaves data; 26 restarts, 4 hosts killed |
| 2,211 | Chains of 8 on a full volume; 9 restarts, 109 times `ENOSPC` |

No byte or size was wrong, `check` passed before and after everything was deleted, and all space came back.

In 26 more rounds three hosts cloned a snapshot while it and its template were deleted. The clones were then flattened beside a writer, six
readers and a further clone, while other files took the freed space. Each clone was whole or absent, and 21,435 reads were right.
Bad arguments got a reason, and an ordinary user was refused every command.

## The rest

| Tried | Result |
|---|---|
| Small reads in a row across 500 writes, trims, truncates and rollbacks on any host, with three fences; then 30 s of racing writers | No stale byte |
| `fstat` after a create and a change here or on a peer, in 40 combinations | Right |
| A quota or a limit at the first request after an open | Felt |
| libvirt's `vol-download`, with and without `--sparse`, and `vol-clone`, while a peer deletes or replaces the file | All six failed aloud |
| `handoff --snapshot`, one of nine changes, and `--boot`, in 27 combinations; two guests on one snapshot's ticket | The stale one was refused |
| Daemons of 3b9bbe59 with snapshots restart into these under a guest, on each front end; then `upgrade`, and clones of the old snapshots | Right |

## A trap for such scripts

A process that has files open on a paused or dead mount cannot start a child, since the child's `exec` waits to close them. Two runs hung on
that and were repeated. Fork the process that restarts daemons first.
