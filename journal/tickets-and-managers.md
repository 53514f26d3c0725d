# How tickets travel in rings and under libvirt

A guest that brings memory must show a ticket ([tickets.md](tickets.md)). This entry is about two of the carriers: the
ring of a socket export, and libvirt's metadata. Unless a result is said to have been run, it was reasoned.

## Where a ticket fits in a ring

QEMU migrates nothing of a vhost-user device's own, so the ticket must lie in guest memory that no driver misses. The
used ring's flags have 13 spare bits.

| Option | Chance that a stale guest passes | Cost |
|---|---|---|
| 13 random bits, which a trial kept in an attribute | 1 in 8,190 for each good ticket | A write at each stop |
| A hash of those bits and of the whole used ring | 1 in 8,190 if the guest's requests repeat, and otherwise none | A second ticket for each hold, and a write of the lease at each pause and as the daemon stops |
| The ticket in the used entry that is written next | none | It destroys the id of an answer if the whole ring was in flight |
| The ticket in the last four slots of the available ring | none | Those are the driver's, which may have filled them and not said so |
| **The ticket in the lengths of the two oldest used entries** | none | A driver with its whole ring in flight sees two wrong lengths |

The design had the hash, because we believed that the ring had no room. It has, since a block request's outcome is in
its status byte, and drivers do not use the length. So a pause costs no command, and the ring shows the same ticket that
`atsfs ticket` prints. The 13 bits became a checksum, which tells a ticket from the stamp that an older daemon left in a
save file.

A reset during the copy looks like a switchover, so the export lets go. The guest may then have no ring at the real
switchover, and its target has only the ticket from before the reset. To continue the hold under the same ticket would
admit a left-over target after a stop, a `system_reset` and a `cont`. So a fresh ring continues the hold only while the
dirty log is on.

## libvirt

**Where to refuse.** `migrate` is also called to move the definition of a domain that is shut off, and libvirt 11 reports
success after a failed `restore`. So both leave a note, and `prepare` refuses. A note of an offline migration is still
there at the next boot, and the trial's hook refused that boot. If the image is free, the objection now waits for
`started`, which can see `-incoming`.

**A migration that copies the disk** looks, to the hook, like one whose guest has lost its image: the image is free, and
no ticket fits it. Keyed by path, a missing entry would have had to mean "a copy", and a missing record must refuse. The
mark therefore names each disk by its target, such as `vda`, with its volume. Only a disk that is known to have been
elsewhere counts as a copy.

**Disks that are plugged in later** call no hook. Telling each daemon at `started` would miss a volume that is mounted
later, and would let any stalled volume hold up every start. So the hook writes one file that all daemons read. It lists
paths and not files, since QEMU opens a paused guest's disk again by name, and a new file of that name must not pass for
one that was plugged in.

**Keeping the mark current.** We first meant to ask for tickets only when libvirt rewrites a domain's status. But a
guest on a socket gets a new ticket when its kernel takes the disk over from its firmware, of which libvirt knows
nothing. Running `atsfs` each second for 125 domains would cost 125 processes and lookups on the LUN. So one process
asks the control socket, which answers from memory: once a second, and ten times a second just after a change of status.

**The first mark** came from that process too, at first. On the guide's emulated hosts it took so many seconds to start
that the first migration was refused. So `started` itself launches the `virsh` that sets the mark, and libvirt runs that
as soon as the start is over.

**A save that overtakes the mark** cannot be restored without `--unchecked`. The hook could note, as the domain ends,
that its last mark stands for its last ticket. But a snapshot of memory from just before has the same mark, and would
then pass.

**The kept XML** is in a directory for each host. With one file for each domain, a stale domain on a host that has
rejoined could replace the real one's XML, and a migration's source could delete what its target had just written.
