# The bad days on real processes

`./dev bench bad-week,few-keys,fleet-trim,mass-delete,volume-fills --latencies 200us` has them all. In `bad-week` one fleet of 120 hosts meets one
failure after another, and what each dead host had synced is read back.

## Method

One run of each, on 32 cores. Five fleets were set up side by side and measured in turn, so up to 408 other daemons ran beside each, and some were still being set up.
That raises the calm p99, and so flatters the ratios. The figures of before are from other days. So only the counts are exact comparisons.

| Day | Before | Now | Stolen time |
|---|---|---|---:|
| 32 deaths: resets; writable after | 32; 36.6 s | 1; 19.9 s | 1.3% |
| The survivors' longest request | 0.096 s | 0.55 s, for 64 preemptions in a row | |
| A power cut | A mount failed | Mounted after 41.3 s, and writable after 61.7 s | |
| A trim: calm p99; p99 meanwhile | 2.46; 5.93 ms at worst | 2.80; 4.69 ms. The first second has 10.0, and the others 3.0 to 3.8 | 1.7% |
| A deletion, MiB/s | 3,820 to 3,920 | 3,340 | 6.8% |
| The volume fills: p99 to calm; the longest wait | 3.98; 2.45 s | 3.28 and 4.72 ms, or 1.44; 8.6 s | 0.2% |

## A trim

The pace let each idle host take its first step at once, and that step writes a map. So 120 came together. A host now waits for a random part of a heartbeat first.
The trims themselves are some 17 commands each, and are not paced. A trim still frees slowly, since a host has one block in a region, and a visit costs eight commands.

## A volume that fills

On an aged volume each of the last free blocks has a region to itself. Hosts had hoarded those at their mounts, used them up together, and gave them back eight at a time each.
This is the simulation, with 120 hosts, 12,000 such blocks and 55,000 commands a second to spare:

| | A guest's p99, ms | The longest wait, s |
|---|---:|---:|
| Before, one seed | 12.4 | 4.4 |
| Sixteen or more hosts hold four such blocks each, and have two claims under way in all | 2.2, and 3.0 in the worst of three seeds | 5.1 |
| And they share a depth of 192 for their regions' checkpoints | 0.9 to 1.2 | 3.8 to 5.6 |

The price is that one writer among 120 hosts gets only some 50 such blocks a second. Pacing first writes themselves would have slowed every nearly full volume.

## `status`

The first host now counts the files a heartbeat after its mount, and whenever the used space has doubled, and it does not rest while there is no count.
With under 1,000 files `status` still reads the file table, which has 64 MiB.

## Changed after that run

The next section has the first two on real processes.

- A joiner counts the half grace that a suspender has watched. In the simulation that takes the power cut from 41.0 to 33.0 s.
- All hosts together have seven steps of freeing under way, in place of six.
- Hosts that find no space no longer count in the pace of the last claims.

## Measured again, at d2a14340

Three or four fleets started together and measured in turn. Every answer was right.

| Work | Each run | Stolen, % |
|---|---|---|
| A power cut | Mounted after 33.7 s, and writable after 53.0; 1 reset and 1,318 changes of keys | 0.12 |
| A trim | 1,683 MiB/s. The p99 rose from 3.18 to 4.65 ms | 5.6 |
| A deletion | 3,534 MiB/s. The p99 rose from 3.02 to 4.78 ms | 4.5 |
| `night` | The p99 rose from 1.15 and 1.10 ms to 2.51 and 2.44. The commands took 1.58 and 1.51 s, and the space was back after 9.0 and 8.4 | 0.58, 0.10 |
| `many-clones` | 2.70 and 2.53 s, at 102 commands each | |
| `storm-failing`, sockets, p99 | 1.34, 1.76, 1.57 ms; thick 1.50, 1.20, 1.29 | 0.06 |
| `send` | 1,361 and 1,289 MiB/s; the bare LUN 898 and 1,250. A guest's p99 rose from 1.23 and 1.26 ms to 5.18 and 3.39 | 0.01 |
| 16 guests' reads on sockets, thousands a second | 418; bare 768, thick 508, c9a541fd 214, the baseline 53 | 1.0 |
| `small-writes`, thousands a second, in the scenario's order | 44.0, 36.1, 2.39, 2.49, 2.13, 1.16; c9a541fd 46.2, 4.85, 2.31, 1.29, 0.28, 0.41; the baseline 48.0, 44.1, 2.35, 2.40, 2.40, 2.33 | |
| MiB/s at 1 ms: `cp` in, within, out; bare writes, reads; `tar c`; `dd` | 1,159, 824, 1,241; 2,574, 1,728; 5.5; 2.8 | |
| The same at 200 us | 1,180, 1,076, 1,500; 2,983, 1,586; 17.4; 6.1 | |
| libvirt's pool of 1,000 at 1 ms: start; refresh. A list of 6,000 | 16.7; 16.1 s. 1.36 s | |

## Other paces, none of which we kept

Each is one run, with `--zero-ahead 0` to save time. The machine was badly disturbed during three of them, and those show nothing.

| Steps of all hosts; blocks that make a host count as busy | Work | Calm p99; meanwhile, ms | Result | Stolen, % |
|---|---|---|---|---|
| 8; 256 | A deletion | 1.95; 2.26 | 4,855 MiB/s | 1.1 |
| 8; 256 | A trim | 2.46; 3.31 | 2,194 MiB/s | 1.1 |
| 16; 256 | A trim | 61.9; 17.7 | 2,219 MiB/s | **20** |
| 2; 16 | `night` | 2.15; 3.08 | Space back after 42 s | 0.15 |
| 7; 16 | `night` | 11.6; 21.5 | 15 s | **40** |
| 7; 256, as shipped | `night` | 8.32; 26.2 | 15 s | **32** |

**Eight steps** can explain a seventh of that gain, and the quieter machine probably the rest. Every seed and scenario of the simulation passed with them. But the 60 seeds of the mutation
`takeover_waits_for_a_need` no longer caught it, and other changes to the core were under way. So we stayed with seven. The change is one digit, `steps_of_all_hosts` in src/space/freeing_pace.cc.

**A trim** costs eight commands for each MiB, since hosts share no visits. At 3,641 MiB/s that is 29,000 a second, or about 14 steps. We have no sound run of that.

**The night** has two causes. With two steps the p99 of each second was 6.5, 7.4, 2.3, 2.4, 2.2, 2.1, 1.9, 1.6, 2.0 and 2.1 ms.
The first two seconds are the commands: 576 processes on the cores that also run the guests and the array. One disk's snapshot, send and deletion take 61 ms of CPU time and some 290 commands.
The rest is the collector. The day changes one page of each MiB, so a fill reads the other 255 twice and writes them once. That is 18 GiB in seven seconds, and the pace counts a fill as it counts a visit.
Two steps hide the collector, but take five times as long, and leave the first two seconds as they are.
