# What snapshots cost, on a quiet machine

**Result.** The number is unchanged for images with no snapshot. A busy host on file exports has probably lost about a tenth. Just after a snapshot the
number is 2.5 times a thick LUN's, where the target was 1.25. We traced none of the misses.

All figures are of 755c0a51 ("new") or deaf6675 ("old"), with default settings at 200 us, on two virtual machines of 32 AMD EPYC cores: one for the file exports, and one for the rest.
No run reported a wrong answer from atsfs.

## Images with no snapshot

The commits took turns, three times each. The storm on sockets had both side by side, with `--baseline`.

```text
./dev bench storm --front-ends vhost --latencies 200us --subjects atsfs --baseline deaf6675 --rounds 3
./dev bench storm --front-ends file --latencies 200us --subjects atsfs --rounds 2
./dev bench host --front-ends vhost --latencies 200us --subjects atsfs --guests 16 --works reads,overwrites,first_writes --rounds 1
./dev bench host --front-ends file --latencies 200us --subjects atsfs --guests 16 --works reads,overwrites,first_writes --rounds 2
```

| Sockets, at most 0.14% stolen | Old | New |
|---|---|---|
| The number, ms | 1.97, 2.00, 2.00 | 1.97, 2.02, 1.98 |
| Its median | 1.06, 1.09, 1.09 | 1.06, 1.10, 1.06 |
| The other hosts' p99 | 1.83, 1.88, 1.86 | 1.84, 1.88, 1.85 |
| Commands for each write | 3.24, 3.25, 3.24 | 3.25, 3.25, 3.25 |
| 16 guests' reads, thousands a second | 199, 217, 228 | 197, 208, 225 |
| Overwrites | 246, 265, 272 | 256, 252, 263 |
| First writes | 182, 201, 198 | 185, 190, 199 |
| CPU for a read, us | 12.5, 11.2, 10.5 | 12.9, 11.8, 10.6 |
| For an overwrite | 11.5, 9.91, 9.88 | 11.0, 11.3, 10.8 |
| For a first write | 18.8, 16.7, 16.2 | 19.6, 18.3, 16.7 |

| File exports | Old | New |
|---|---|---|
| Seconds that the whole run's CPUs waited for the hypervisor | 1.9, 7.4, 8.7 | 1.9, **63, 97** |
| The number, ms | 2.67, 2.74, 2.87 | 2.65, 14.9, 2.75 |
| The other hosts' p99 | 1.81, 1.85, 1.95 | 1.82, 9.63, 1.85 |
| Commands for each write | 4.10, 4.10, 4.09 | 4.10, 3.90, 4.10 |
| 16 guests' reads in the second round, thousands a second | 135, 162, 160 | 140, 149, 37 |
| Overwrites in the second round | 181, 200, 206 | 170, 160, 78 |
| First writes in the first round | 162, 157, 152 | 137, 156, 49 |
| In the second | 150, 177, 159 | 151, 142, 58 |
| CPU for a read in the second round, us | 32.6, 29.3, 30.4 | 35.3, 34.8, 48.0 |
| For an overwrite in the first round | 14.4, 15.3, 14.9 | 16.9, 17.2, 24.5 |
| In the second | 16.0, 14.5, 14.1 | 17.2, 18.0, 22.0 |
| For a first write in the first round | 21.8, 21.4, 23.4 | 26.7, 23.0, 33.9 |
| In the second | 23.6, 20.3, 22.8 | 24.2, 25.6, 32.7 |

Only the first pair on file exports was undisturbed. There the new code took 3 to 22% more CPU time for a request. That needs a repeat and a profile.

## Snapshots and a full volume

The old commit has none of these scenarios, so only the new one ran.

```text
./dev bench storm-snapshots --front-ends vhost --latencies 200us --subjects atsfs,thick,qcow2 --rounds 3
./dev bench many-snapshots --front-ends vhost --latencies 200us --subjects atsfs --rounds 3
./dev bench send --latencies 200us --subjects atsfs,direct --rounds 3
./dev bench night --front-ends vhost --latencies 200us --subjects atsfs --rounds 1
./dev bench volume-fills --latencies 200us --subjects atsfs --rounds 1
```

| `storm-snapshots`, at most 0.15% stolen | atsfs | Thick | qcow2 |
|---|---|---|---|
| The number, ms | 2.93, 2.57, 2.77 | 1.36, 1.03, 0.999 | 1.39, 1.03, 0.967 |
| Its median | 1.59, 1.52, 1.52 | 0.725, 0.590, 0.573 | 0.733, 0.602, 0.565 |
| The other hosts' p99 | 2.18, 1.93, 1.88 | 1.30, 1.04, 0.991 | 1.31, 1.01, 0.946 |
| Commands for each write | 5.24, 5.25, 5.23 | 1.00, 1.00, 1.00 | 1.02, 1.00, 1.00 |

No block was zeroed. The qcow2 subject has no backing file and takes no snapshot, so it is not the overlay that the target names.
With no snapshot the number was already 2.0 ms, in another run. So more than half of the gap to thick is older than snapshots.

| Scenario | Figures | Stolen, % |
|---|---|---|
| `many-snapshots`, thousands a second | Reads 79.4, 73.8, 77.3, and with no snapshot 90.8, 79.3, 87.5. Overwrites 73.2, 88.0, 72.5, and with none 90.0, 92.5, 87.0 | 0.03 |
| `send` | 1,460, 1,330, 1,450 MiB/s; the bare LUN 1,180, 1,420, 1,430. Changes of 4 GiB took 98, 100, 86.5 ms, and of 4 TiB 118, 143, 142. A guest's p99 rose from 1.11, 1.08, 1.04 ms to 3.31, 3.10, 3.10 | 0.01 |
| `night` | The p99 rose from 1.67 to 2.93 ms (median 0.819, p99.9 4.88). The commands took 1.52 s of the 10 that were measured, and the space was back after 8.17 s | 0.78 |
| `volume-fills` | The p99 rose from 3.24 to 12.9 ms (median 1.62, p99.9 24.9). The longest write took 2.45 s | 4.58 |

## What went wrong

We allowed a storm 130 s, but with default settings it takes 115 s to start, probably while the hosts fill their reserves. So each storm on file exports was ended after its first round, and the
sockets had to be measured later. That left time for only one round of `night` and of `volume-fills`, none of these scenarios on file exports, and no `power-cut`.
