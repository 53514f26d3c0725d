# One view of all hosts, and a cheap `status`

## The problem

Finding a noisy VM took a login on every host. `status` said "ok" beside another host's stopped guests, and nothing showed a guest that waited for space.
`status` and `ls` read every leaf of every map: 3 GiB at 200 TiB.

## Where a page lies

| Place | Verdict |
|---|---|
| A hidden file of 1 MiB, with 4 KiB for each host | It holds 90 images a host. But the sweeper, `check` and the repair must all know a file with no name, `upgrade` must allocate, and a late plain write could meet a block that a repair has freed. |
| The host's slot | It has 40 spare bytes, and every host reads it every second. |
| One sector in the first MiB, past the events of the largest volume | **Chosen.** Every volume has 376 unused sectors there, so `upgrade` only sets a bit. It holds 8 images a host. |

One sector must go by compare-and-write, which is what makes it harmless: it tears no neighbour, and a late one finds other bytes.
A page is written only when it has news. So an idle host sends nothing, and a busy one adds one command to five heartbeats.
A lost path or a stopped guest is published only after 5 s, so that a short failover does not make 120 hosts write at once.

## What `status` reads

The file table alone has 64 MiB, and 15,000 root pages have 117 MiB. So no way of counting files fits in 16 MiB.

| Option | Verdict |
|---|---|
| A sample of the table | Sizes have a heavy tail, and a volume with ten files would show none. Not built, except to decide whether to count. |
| Counters in the slots | Every create, truncate and replay would have to keep them, and a qcow2's size is in its data. |
| The janitor counts every half hour, two steps a heartbeat, and publishes one sector | **Chosen.** With at most 1,000 files `status` still counts for itself, and is exact. |

Damage below a root page reaches `status` by the page of the host that met it. `status` then reads that file's whole map, so the warning ends when
the damage does.

## Measured

15,000 images on 256 TiB, 90% full, with two hosts and an array of 200 us, on a machine at load 60. The counts of bytes include heartbeats.

| | By URL | Through the daemon | Read |
|---|---:|---:|---:|
| `status`, by the janitor's count (three runs each) | 0.04 s | 0.05 to 0.06 s | 8.8 MiB |
| `status`, before the first count | 1.7 s | 7.0 s | 235 MiB |
| `ls` | 1.8 s | 6.9 s | 226 MiB |
| `du` | 0.9 s | 3.7 s | 182 MiB |
| `info` | | 0.03 s | 0.5 MiB |

The first count was there 189 s after the mount, and the janitor's memory stayed at 22 MiB. Reads through the daemon are four times as slow,
since each opens a connection. The pages were not measured with 120 hosts.
