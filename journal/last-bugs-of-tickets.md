# The last bugs of tickets

Five known issues had been found by reading, and had no test. [A sixth](reviews/refuting-the-incurable.md#a-later-attempt-l26) had been called incurable.

## A second disk of `-loadstate` passed for plugged in (L28)

A file needed no ticket once its QEMU had held any other. A target of `-incoming` holds nothing until all its disks are open, but `-loadstate` takes each as it opens it.
A good `--ticket` for the first disk did the same as `--unchecked`.

| When has it opened all that its memory knows? | Outcome |
|---|---|
| When the file is not on its command line | Links, passed descriptors and `-readconfig` hide a name, and that would admit. |
| When it has a monitor's connection, or has written | A monitor may be a pipe, and qcow2 may write as it opens. |
| **When it catches SIGTERM** | Chosen. QEMU sets that handler after its devices are made and its state is loaded. What cannot be read refuses. |

With no locks there is no switchover at which to refuse it, so it would have run and read until its first write. Now its open fails.
Our QEMU lacks the option, so the tests give it the word as its name. Proxmox's own build was not run.

## A process wrote before a silent switchover, and after it (L29)

Another's first write changes a ticket to its live form, once. A target that got that form was admitted whatever followed.

- To change it at every write costs a command each, and refuses a target whose source may have gone.
- To see the switchover by the end of its connection leaves a gap of one poll, and pipes have none.
- **Chosen:** while such a guest has a successor or a target on its own host, tools and guests that boot get `EBUSY`. No target is refused, where the first write used to refuse it.

A guest that held the disk before the name shares it, and goes on writing. That is what guests with locks and `share-rw` get too.

## QEMU dropped a qcow2 disk (L30)

[The first fix](bugs/qcow2-dropped-at-a-fenced-switchover.md) looked at the file after the failure, which needs a host that has rejoined. To wait for that at every offset would
hold up raw guests' errors. So each read at offset 0 now goes to the core, which keeps where the header puts its three tables. Only an open reads those.

Bitmaps are three pointers deep, and are written too. To follow them means parsing all that QEMU reads. So with bitmaps every request waits, from the header's read until one
succeeds 10 s later, and the core serves that disk meanwhile. Such a guest that has been idle since its arrival waits for its resume where another would be paused by an error.

## A lock with no lease went unseen for a second (W2)

It was left out to spare a switchover the lock record, whose failure had once cost a target its disk. It is now entered at QEMU's test, before an unlock that ends
a lease, and before the close of a descriptor whose locks were copied. A failure is ignored, since a peer's lock needs the same sector.
A reader lease would have been cheaper at a release, but a ticket's rule takes it for the sign of a backing file.
It costs the source of a qcow2 migration one write of the record with `-drive` and three with `-blockdev`, and its target and a raw image none.

## A reused slot forgot its initiator name (L25)

| Option | Outcome |
|---|---|
| Reuse no such slot until an operator says so | A volume whose hosts have all died would have no slot for a repair or a new host. |
| A filter of names in the slot's next life | It has no room for ports, nor for an older version's host name, so it could only refuse for ever. |
| **Copy the slot to a table** | Chosen. The first MiB has 256 sectors that no shape uses, and a joiner judges them as it does the slots. |

The 257th copy replaces an earlier one. Nothing is written before `atsfs upgrade`, so until then the issue stayed.

### Before the upgrade

| Option | Outcome |
|---|---|
| Write the table at once, since no older version reads it | It breaks the one rule of format changes. |
| Whoever reuses the slot first ends that host's sessions | It does not know that host's initiator name, and a reset of the LUN ends nothing that is still in a TCP connection. |
| The spare refuses when a slot may have been reused | Nothing would ever lift that refusal. |
| **Reuse no such slot until the upgrade** | Chosen. `upgrade` switches the features on from a rescue slot, and a repair needs no slot. |
| **The spare also reads the takeovers' events** | Chosen too, since an older daemon still reuses such a slot. |

The table had a gap of its own: it took no copy of a host that knew the feature and was fenced before it went on. One that was restarted from an older version still has the old ISIDs.

A slot has four events. So a name is still lost if a daemon of c9a541fd has reused its slot and four more lives have ended there. Nothing on the LUN then tells a later version of it.

So is the list of portals of a host that died before the upgrade, and a spare that lacks one of them is not refused. We first called both incurable, and a second reader refuted that.
The spare can see that a record is missing: a recovered slot with no ports, or more lives than events. It could refuse then. That would stop innocent machines with given names too,
so it needs a way for an operator to vouch. [unrecorded-hosts.md](unrecorded-hosts.md) has what was built.
