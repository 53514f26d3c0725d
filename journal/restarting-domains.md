# Restarting a dead host's domains

**The problem.** Nothing listed a dead host's guests once it was taken over, and nothing started them. Hosts share only the LUN.

## What counts as lost

The hook keeps each running domain's XML in its host's directory. That alone is no proof: a host can die before it drops the XML of a guest that has ended, and a boot from
old XML can ruin a disk. The lease is proof. A takeover does not touch it, so it names its last writer until another comes, and needs no new record.
The price is that `ls --lost-by` forgets a file once somebody has taken it.

## Whether an XML is current

At first any lost disk vouched for an XML, which gave four ways to boot an old one. Now a comment in the XML says how the domain stood to each disk.
The first row that fits decides for that disk.

| The disk | It says |
|---|---|
| is another file than the XML had | changed |
| is shareable, and this host holds it | waiting |
| was never released, and its last holder is the XML's host | lost |
| has had no holder since a recovery found the XML current | lost |
| still has the ticket with which the domain arrived paused | waiting |
| is shareable and was last held elsewhere, or the guest never held it | nothing |
| anything else | changed |

A domain starts if a disk says lost and none says changed. Waiting counts as lost once its host has been taken over or has rebooted.
Both together are refused with the reason. With neither lost nor waiting, the domain has stopped.

To demand each disk's exact ticket would be simpler. But a guest gets new ones as it runs, and a death just after that would refuse a good XML.
[The stamp in a ticket](bugs/vm-recovery-misses-a-last-change.md) shows a disk that was added, or that another guest has held.

## Only one survivor

| Option | Outcome |
|---|---|
| All start it, and QEMU's lock decides | A guest on a socket starts without its lease, so twins would boot. Two may each get one of two disks. |
| The recoverer of the takeover starts all | One host gets 125 guests, and it may have no libvirt. |
| A lock file for each domain | It excludes, but keeps no state. A start that fails has released the lease, and the domain no longer looks lost. |
| **Rename the XML into the claimant's directory** | Chosen. One rename wins, and the new name says that a start is owed, also if the claimant dies. |

A domain with disks on two volumes is claimed on that of its first. Hosts claim four at a time, so the work spreads with no plan.

## Within a minute

A host that nobody needs is taken over only after 120 s. `atsfs evict` would be quicker, but the watcher would then decide by `atsfs hosts`, which compares clocks: one
wrong clock and a stall of 3 s would fence a healthy host. To try QEMU's lock would count as a use of the image, and cost a fenced guest its resume. So the watcher only tells its
daemon that it needs the image's writer, and the daemon's own count of the grace decides.
With the default grace of 15 s, a domain ran again 26.4, 27.7 and 28.3 s after its host was killed, under libvirt 9 on a machine with a load of 55.

## The host that comes back

Its own definition is old, and may be marked for autostart. The claimant leaves a note in that host's directory, by which the hook refuses the boot.
Peers leave a live host's domains to it, since only it can tell a guest that has ended from one that waits for a resume.

## In Python

`atsfs vm` runs the hook, which already knows a domain's disks. In C++ that would be written twice, and nothing here is on a guest's path.

## The states of `atsfs vm list`

| State | Meaning |
|---|---|
| running, silent | Its host holds its disk, with a heartbeat or without. |
| lost | Its host was taken over or has rebooted, and nobody has written its disk since. |
| paused | It has arrived on a live host, and has yet to run. |
| outdated | Its disks changed, and the new XML was never written. Or another domain of its host has got one of them. |
| starting | A host has claimed it. |
| failed | A start has failed. That host leaves it to the others, and tries again after 30 s. |
| stopped | Its disks were released cleanly, so it is not recovered. |
