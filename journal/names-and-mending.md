# Initiator names and mending: which design

**Result.** Both keep their present records. Where they guessed, they now write the fact down or refuse. The new tables that an independent review of the design proposed were not built. This holds.

## Initiator names, and absent hosts

The table of former hosts has room for 56 records, and gave up any of them when it was full ([L351](bugs/an-absent-host-lost-its-snapshot.md)).

| Design | For | Against |
|---|---|---|
| A mirrored record for each name, in a new area | Nothing is inferred, and the subset sum of portals goes. | It needs a feature, so the present table must stay for volumes that ed8c2640 still mounts: two mechanisms, and P3 rests on both. It needs a model first. Nor does it say whose a lock is on a host with no given name. |
| Keep every lock whose life is unknown | No mount is refused. | No command could end such a lock. |
| Refuse a mount whenever the table is full | It is the shortest. | A host that crashes 56 times, each within 30 heartbeats, would shut out everybody. |
| **Ask the lock records, and refuse only if each record keeps a snapshot** | A record gives way only if it is shown to keep none. | A full table costs a joiner 32 MiB of reads. Records lack their slot, so they are matched by number, which errs on the safe side. |

A record with an initiator name still gives way only to a note of its loss, which refuses later joiners. `atsfs host forget` takes a URL, since no host may be able to mount.
The inference from slots and events on volumes of c9a541fd [is gone](one-format.md).

## Mending

The review proposed a mirror of inodes, written before the answer. That costs each change of a name a round trip, and needs the same new area. The one open wrong answer, [W350](bugs/df-beside-bad-slots-and-regions.md), was not about inodes.
It came from guessing that a slot was newly mended. The mender now records that it could not count, and the guess is deleted.
The mirror remains the design for D64, which costs an error and no data.

## The simulation runs what ships

Three switches were on in every daemon and off in the simulation: times of writes, the note of the settings, and the refusal to delete a file that has snapshots. They are gone.
The workload now deletes a file's snapshots when its unlink is refused. Seven seeds in eight have hosts that mend, where only those with bad sectors had.

## Errors

Six places decided by the text of an error, such as whether to begin a new history after a rollback. An `Error` now has a `Cause` beside its `Code`.

## What that changed in the scenarios

No seed broke a promise. Thirty scenarios deleted a file that had snapshots, which no daemon allows, and now delete those first. Two had to hold back the time of a write, which gave their race away.
One measured a p99 over some 700 overwrites, of which the first seven are always slow, so it went by the length of the run: a5c2054a fails its seed 8. It now bounds the first ten, the p99.7 of the rest, and the slow ones at eight.
