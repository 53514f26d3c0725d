# Guest memory that is swapped out

**Result.** On a host with swap, only workers touch a guest's memory, and its data is copied there, so a page that does not come
back stops no heartbeat. A host with no swap was at first spared that. It [no longer is](bugs/punched-ring.md).

## The problem

The core keeps the heartbeat, and also served quiet guests' rings. A page that is swapped out blocks whoever touches it, beyond any signal, and swap may lie on the very array that has stalled.
`tests/guests/pretend_swap.cc` makes such pages with userfaultfd. Before this change it showed the core blocked in them.

## Options

| Option | Verdict |
|---|---|
| Lock guests' memory | It ends overcommitment. Locking on touch still blocks at the first touch. |
| Ask `mincore` first | A page can go between the question and the touch, and a read's buffer waits for the array in between. |
| A thread that beats while the core is stuck | It needs a session whose replies go to no guest's page, so the copy stays. It is a second writer of the slot, and must know when to stop vouching. And all of the host's guests still wait for one. |
| Only workers touch it, on every host | Hosts with no swap would pay for nothing. |
| **The same, where there is swap** | Chosen. |

Only the last was built. Each queue gets one worker as its *station*, and the pool leaves it alone. A host with no workers starts a thread for this.
At home, where QEMU's messages are handled, the queue is parked. Even attaching its ring and marking it are trips to the station.
Unsealed memory was already copied, in two places, and now shares the one copy in `Queue::serve`.

## The price, with swap

A first write, and on an array with a cache every write and flush, goes to the core and back. All data is copied once more, and the copies share [each thread's memory](export-memory.md).

Three hosts at 200 us, with and without pretended swap. The machine had four times as much to run as it has cores, which makes a wake-up dear,
and the p99 was noise. The median of three runs, and their range:

| | No swap | Swap |
|---|---|---|
| first write and fsync, median ms | 0.65 (0.50 to 0.71) | 0.80 (0.53 to 1.04) |
| the same with a volatile cache | 0.89 (0.80 to 1.00) | 1.09 (0.73 to 1.11) |
| sequential growth, MiB/s | 520 (260 to 730) | 470 (380 to 520) |

So it may cost a fifth. That has yet to be measured on a quiet machine. If it stands, the thread that beats is worth building.

Swap is looked for when a guest connects, so swap that is added later counts from the next restart of the daemon. The guests that share a blocked worker wait with it.

On a quiet machine, the storm of 48 hosts at 200 us had a median of 1.02 to 1.12 ms with pretended swap, against 0.63 to 0.75, and a p99 of 2.0 to 7.5
against 1.1 to 1.3 (three rounds; other tenants took some CPU time from those with swap). So it is more than a fifth. Busy guests' first writes were no slower.
