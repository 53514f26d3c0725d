# The independent check with workers

A tester who wrote none of the workers listed the promises, added what [the history checker](../../tests/history/README.md) lacked,
and recorded clients on both front ends under faults. **No run shows a lost, stale or foreign byte, a second writer or a late write.**
Three faults of the system were found, all on the safe side. Two were fixed at once, and the third later.

## What is promised

The checker's README lists P1 to P10, the two deadlines, resuming and the keeper, and every run judges those that its clients meet. These are new:

| Promise | How it was tried |
|---|---|
| Workers change only speed. A takeover drains their sessions like any path | `--eager`, and `--busy-hosts` for the default settings. A run fails if its workers served nothing |
| While a guest sees no write cache, each write is durable when it is answered, even if the cache turns volatile | Such guests send no flush, and keep their belief through restarts and migrations. An ordeal turns the cache volatile, loses it, and evicts the host. With guests told wrongly that there is no cache, seed 71999 went red 104 times |
| An export outlives its daemon's kill | `--keepers 1` |
| On an array with few registrations every host still mounts | `--keys` |
| A cap follows its image | `--cap`, for requests a second |

## The runs

| | 2ed43e9 to 3f440fb | e70a115 | 50f8468 |
|---|---|---|---|
| Runs | 61 | 26 | 20 |
| ... with a protected cache | 53 | 21 | 17 |
| ... with two paths | 31 | 13 | 11 |
| ... with keepers | 28 | 12 | 9 |
| ... with eager workers | 53 | 22 | 18 |
| ... with default workers, and sprinters | 8 | 3 | 2 |
| Faults | 4,043 | 1,706 | 1,545 |
| Reads checked | 3,147,642 | 1,293,993 | 1,274,303 |
| fsyncs | 1,097,109 | 488,895 | 485,696 |
| Writes saved without a flush | 1,426,806 | 443,427 | 402,362 |
| Requests on workers, sprints included | 59,171,767 | 23,286,496 | 18,443,626 |
| Keys preempted | 3,943 | 1,555 | 1,468 |
| Late writes that the array stopped | 3,745 | 1,362 | 1,213 |
| Images taken from a failed host | 4,781 | 2,081 | 1,991 |
| Guests migrated | 3,034 | 1,271 | 1,376 |
| Guests resumed | 891 | 412 | 421 |
| Runs of requests seen at their cap | 242 | 565 | 638 |
| **Red runs** | 17 | 1 | 0 |

Most had 6 hosts and 130 to 200 s of load, up to three at a time on an 8-core machine, at seeds from 71100 to 72732 and 7236 to 7239:

```text
python3 tests/history run DIR --hosts 6 --seconds 200 --size-gib 8 --fault-gap 2 --pace 0.015 --exports 2 --migrating-guests 2 --shared-images 1 \
    --resumed-guests 2 --compound-faults 5 --eager 6 --workers 3 --cache protected --paths 2 --keepers 1 --seed N
```

Three had their 5 or 10 hosts on five machines and the array on another, and passed: 71400 (eager, protected), 71700 (sprinters, volatile),
and 72100 (eager, protected) on e70a115. Besides the seeded faults, a machine of hosts, the array, and then all of them lost power. A machine of
hosts and the array were frozen, and hosts were cut off both ways and one way.

## Findings

| | What the record showed | What became of it |
|---|---|---|
| 1 | A guest that writes through was refused its resume, although only a change that was never answered could be lost. 26 times in 14 runs, first at seed 71100 | Fixed in 716fa9b, and not seen since |
| 2 | `rmdir` got `EBUSY` when another host had died in its own. Seed 71311 | Fixed in a7706f1. It came only once, so its absence since shows little |
| 3 | An orderly unmount and `atsfs evict` leave their key, which only a mounted host removes, two graces later. At seed 72011 such keys held 6 of 12 places, and two evicted hosts could not rejoin before a 90 s stall began. With room for 5 keys, mount and unmount four hosts in turn: a fifth cannot mount, although nothing is mounted, until one of the four does | Fixed later: [a leaver removes earlier leavers' keys](../fixed-sessions.md#leaving). Until then, runs with few keys passed by luck of timing |

Two more red runs were the tester's mistake. Seeds 71801 and 71821 had exports on a volume that stayed full, where a write may wait ten minutes,
so their clients outlasted the run. Seed 71611 also demanded workers on every host of an array with few keys, which nothing promises.

## Not checked

- Two faults that were found by reading, and fixed in da490b0 and 58090ff, were in the earlier runs' code. No run met them.
- Snapshots (P11, not built yet), P12, fairness, caps on bytes, a guest that switches its cache, few sessions, and workers that are given back when idle.
- The busy guests' extra load is reads of one place, which are only compared with each other. Recorded writes come at a few thousand a second at most.
- Real QEMU, a real array, two paths between separate machines, more than 10 hosts, and runs of an hour.
