# Migration for a QEMU that takes no locks

**Result.** A named successor's first change asks for the image in its lease record, and the source, which reads that record every
20 ms, lets go for good. The first write takes 34 ms at 1 ms (41 at most, in 20), and an image with no name costs nothing. This
holds, but [tickets](tickets.md) now decide who may ask.

## The problem

Our handoff hung on QEMU's lock of byte 101. Proxmox builds QEMU with locks off, and a storage plug-in cannot turn them on. With its calls
imitated, the target read zeros for a flushed write in 10 switchovers of 10, and its first write got `EBUSY`: the source's QEMU is ended
only after the target runs. Nothing that we can see marks the switchover. [reader-lag.md](reader-lag.md) has the cure for the reads.

## What makes the source let go

| Option | Why not |
|---|---|
| The plug-in releases at the switchover | Proxmox calls no storage code between the source's stop and the target's start |
| The source lets go after an fsync and a silence | An idle guest looks the same, and the target's first write would wait for the silence |
| Any host's change takes the image | Two guests would take turns at ruining it |
| **The named successor's first change** | Chosen. A target that writes is running, so its source has stopped |

Only a descriptor that has never seen its host hold the lease may ask. Else the last migration's source, if nobody had ended it, could
make a running guest let go as soon as its host was named for the way back, and then be refused itself.

Nor may an open with `O_TRUNC`, or a truncate by name: QEMU makes neither, and a stray `cp` would empty a running guest's disk.

The request waits as long as a takeover may take, and not the usual 2 s. Its guest is running, and would get an I/O error.

## How the source hears of a name from another host

Only the first two were built; the others' costs are for 48 hosts with 125 images each.

| Option | Cost |
|---|---|
| **A bit for the file in the namer's slot, and the command waits for the source's next heartbeat** | The command takes up to 1 s. Each host reads 4 leases, two or three times |
| The same without the wait | A target that writes at once waited 613 ms in the simulation, against 23 ms |
| Each writer reads its leases once a second | 6,000 reads a second, for ever |
| A counter in the namer's slot | 6,000 reads for each migration |
| A list of files in the slot | A full slot had 11 bytes left |

The bit only says when to look. A source that was stalled misses it, so a successor that has waited 250 ms sets it again.

## Two cases that the rule did not foresee

- **A disk that the guest has only read has no writer.** The name then kept the migrating guest itself out, and lapsed after a minute of
  copying. So a descriptor that was open for writing before such a name may take the lease, and becomes the source. A name that simply bound
  nobody would have been plainer, but would never end: a later guest would inherit it.
- **With `-drive`, QEMU closes its descriptor at the switchover**, and opens a new one by itself if the migration then fails. No plug-in can
  cancel the name in time. So after `--name-only` the guest that had the image may take it back by a write, as it may by a lock.

## A source that never wrote

Its host has never had the lease, so its descriptor was like that of any program that waits its turn, and could write once the target had closed.

| Option | Why not |
|---|---|
| Refuse any descriptor under which another host has written | Two hosts that keep a log open and write in turn |
| The same, if a name has been given since it was opened | A target that has yet to write may have seen its source's first write, and then be migrated on |
| The name makes the source take the lease | The source's host is not known, and does not hear of a name for a file that it does not hold |
| **The record keeps the number of the last handoff whose target has written** | Chosen. A descriptor that is older than that handoff is refused. It rides in the target's compare-and-write, and a file with no name never has one |

The record keeps two numbers, as it keeps two holds. With one, a target that was opened before its name would be refused for its own
arrival; and if a host's own arrivals were ignored, the old source could write once its guest had come back.

## A name that nobody cancels

| Option | Why not |
|---|---|
| The name lapses after a fixed time | A migration can last hours, and its guest would then get errors on the target |
| The named host cancels it when it has had the image closed for a minute | It does not know of a name from another host, so needs a notice and a timer that survive a restart |
| **Only a descriptor that was opened within ten minutes of the name may ask** | Chosen. The record has the time already, and the open reads the record. A guest's next descriptor inherits the answer |

A minute would do for a plug-in, but not for an operator who types the target's command.

## What remains

At first any new writer on the named host could ask. Now [only a QEMU with `-incoming` can](bugs/name-lets-in-a-tool.md). But nothing stops an operator from running both sides:
whichever writes second gets errors only if it is the source.
