# Two deadlines

**Result.** A silent host is taken over after the grace, 15 s, if somebody needs it, and otherwise only after the stale window,
120 s. So a stall of 90 s costs a host nothing while nobody wants its images. It holds, but for the readers that waited for a
silent writer: they [now read through its journal](reader-lag.md).

With one deadline of 15 s, a host whose paths dropped for 90 s lost every guest, although nobody wanted their
images. With one of 120 s, a dead host's guests could not be restarted for two minutes. So there are two: the grace,
after which a silent host is taken over if somebody needs it, and the stale window.

## A need is not remembered

| Option | Why not |
|---|---|
| A waiter registers its need, and withdraws it | Nine kinds of waiter, each with several ways out. One that forgot would end a host for a request that had long been refused. |
| A need expires after a second or two | A third clock, and still wrong for that long. |
| The need goes into the needer's slot, for peers that have watched longer | It would spare a host that has just mounted its own grace. But it costs a heartbeat, and outlives its request. |
| **A waiter states its need at every look, and it counts only if the grace is over** | Chosen. Every waiter polls already, and one that has given up leaves nothing. |

Only the last was built. Its price is that a host which has just mounted counts a whole grace itself, even if the
victim died a minute ago. `atsfs evict` is the way round.

A request that cannot wait, such as `flock -n`, would start the takeover and still be refused. So after the grace it
waits up to 5 s for the end of it.

The old rule wanted more than 15 ticks of silence, which was up to 17 s after the last heartbeat. A need counts from the
fifteenth, and does not wait for a tick. Under virtual time (`failover_steps`, 48 hosts, a grace of 5 s, 4 seeds), all
125 images of one failed host had been written 150 to 438 ms after the grace, counted from the failure, and all 1,000 of
eight hosts after 181 to 439 ms. Up to a heartbeat of that is the observer's phase: it reads the slots once a second.

## What QEMU does before it asks

Every scenario of the simulation passed, and then a real QEMU that was started elsewhere took 100 s, the whole
window of that test. It reads the start of an image before it locks it. A read without a lease waited until the writer's
journal had been published, and a read is no need.

- Counting a read through a writable descriptor as a need was the first idea. QEMU with `auto-read-only` opens read-only.
- Letting the reader apply the dead host's journal to its own view would be a second replay, for a host that may yet wake.
- **Chosen:** a silent writer holds up only reads of the blocks that its unpublished records name.

With that, raw images started at once, and **a qcow2 guest read zeros in place of data that it had fsynced**. QEMU also
asks for the file's size before it locks, and keeps the answer. The lock then took the writer over, the replay made the file
longer, and QEMU filled what lay past the old end with zeros. By our reading the old code allowed that too, for a QEMU that
was started before the takeover. Now it would have been the usual way to restart a guest. So a file that is open on this
host has the size that its writer's journal gives. That costs a `stat` of such a file a read of the slot and of the journal.

## Changing them later

The window is only a time to try, so hosts may disagree on it for a few heartbeats. The grace also sets the heartbeat, and so
how long a host answers from memory, and under timed fencing how long it goes on sending. A recoverer waits those out
by its own idea of them. So a grace that changes either is refused while any host has a slot, by the handshake that
[features](format-changes.md) use. Storing the heartbeat as a third, fixed number would have needed no handshake, but then a
volume could never have had a grace of less than eight of its first heartbeats.

## What a longer silence would have made worse

- A dead host's slot may say that it is hungry. Peers would have given back their regions for two minutes, so they
  ignore the requests of a host that is past its grace.
- The sweeper, waiting for a name that a silent host had locked, would have kept a request on its own host from stating its
  need. It now gives up.
- The jobs of a dead recoverer waited for the next tick after its own takeover. They begin at once.
- A dead host's deleted but open files hold blocks and places in the file table, and nothing in its slot says so. Others were
  told `ENOSPC` until the window. A flag in the slot would be exact, but is a change of format; a scan of the file table for each
  refusal is slow. So whoever is about to be refused needs every host that is past its grace. The price is that a volume which
  really is full ends a host that has been stalled for longer than that.
- Readers without a lease wait in one line, so that only one polls. One that waited for a silent writer kept QEMU's first read, and so its
  need, behind it. Such readers now wait in a second line.

## Stalls of the observer

A stall of its own used to restart every count, so a host that stalled for 7 s once a minute never reached the window.

| Option | Why not |
|---|---|
| Only pause the counts | A peer that entered a common stall a little sooner would have less than a grace to leave it (P8). |
| Pause the window, and always restart the grace | Stalls less than a grace apart still put off every takeover for ever. |
| **Pause the window, and restart the grace only for a peer that had been watched for less than one** | Chosen. A peer that was silent for a whole grace while we were well has not stalled together with us. At worst a need waits for two graces of the observer's good time. |

## A request that the takeover cannot satisfy is no need

`fallocate -l 1T` on a volume of 16 GiB ended a stalled host. A silent host may hold deleted files open, so "it might fit" was always true; the request
then filled the volume and needed everyone. A bound of the volume's size would have cured only that example. Now a large fallocate takes nothing until the slots' counts say that it
fits. It waits for frees that are under way, and does not count on a silent host's open orphans, which come back with the stale window.

The same mistake was in leases and locks: the first obstacle in the order of slots was needed, so `rm` of a backing file ended a stalled reader although others
were reading. A live obstacle now comes first.

One case is left. A write on a full volume needs every silent host, because a slot does not say whether its host has orphans.
