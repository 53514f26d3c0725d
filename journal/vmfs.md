# What we take from VMFS, and where we depart

**Result.** From VMFS we take locks in sectors, one heartbeat for all of a host's locks, a journal for each host, and blocks of
1 MiB. We depart chiefly in having the array refuse a dead host, and in claiming and zeroing space ahead of need. It holds, but
for when a dead host is taken over, which now also [depends on whether somebody needs it](two-deadlines.md).

VMFS has run VM images on shared LUNs with no network between hosts for twenty years, so we began
from it. Our sources are VMware's papers, patents and knowledge base, and the reverse-engineered
vmfs-tools. We have no ESXi to measure, and some of its behaviour we know only at second hand.

## Taken

- **A lock is a sector, changed by compare-and-write** (its "ATS"), with its own address and a
  version in it.
- **One heartbeat covers all of a host's locks.** A lock names a heartbeat slot and a generation, so
  one write voids them all. That is why a takeover needs no scan of 200 TiB.
- **A journal for each host**, replayed by whoever takes it over.
- **1 MiB blocks, in clusters with one lock each**, and hosts steered to different clusters.
- **Migration is release, then acquire.** There are never two writers.

## Departures

| VMFS | atsfs | Why |
|---|---|---|
| A host that has lost its heartbeat aborts its own I/O, and peers wait long enough for that. | The array refuses the host: PREEMPT AND ABORT under a type 8 reservation. | We do not own the I/O stack, and the customer has seen writes queued for 90 s. No check on the host can recall those. |
| A retried heartbeat can miscompare against its own earlier copy, and the host drops the datastore. | A miscompare is read back, and recognised. | The same bug, avoided in one place: `claim/`. |
| Locks are taken for each allocation. | A host keeps its regions, and claims the next ahead of need. | No compare-and-write on the write path, and 40 hosts growing at once do not meet. |
| A first write waits for its block to be zeroed. | Blocks are zeroed ahead. | A study before the project measured zeroing on demand at 5.3-8.9 times a raw write, and this at 1.04-1.05. |
| A dead host is noticed when someone wants its lock. | Every host watches every slot. | P5 gives a deadline for space that nobody is asking for. |
| Locks are taken at open. | At the first change, or at QEMU's own lock. | A migration's target opens the image while the source still runs. |
| 64 TB a volume. | 1 PiB and more. | The customer has 200 TiB. |

The price of the first row is that we need persistent reservations, and that arrays differ in how
well they implement them. Hence `atsfs qualify`, and `--fencing timed` for a LUN that has none.
