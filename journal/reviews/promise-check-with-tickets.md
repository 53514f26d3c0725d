# The promises, checked with tickets

**No lab lost data or gave a wrong answer.** Of 26 labs on new seeds, 20 were green, five were red, and one could not start. Two regressions were found, and both are fixed.
A model that wrote none of the code ran the check, and the explanations are model-labelled.

It ran on twelve shared cores, mostly at a load of 90 to 260 on 32. So a seed made a third to a half of the calls that it did at c9a541fd, and verdicts about time are weak.

Only the migrating clients were adapted. They seek to the end as QEMU does, and get their tickets by `handoff --here --from`, a direct TCP connection or their rings. No judge changed.

| Seed | Commit | Calls | Busy guests' requests | Faults | Green labs | Red for |
|---|---|---|---|---|---|---|
| 880001 | 13190c2b | 44,779 | 465,546 | 408 | 4 of 5 | a slow read |
| 880002 | 13190c2b | 26,802 | 344,243 | 337 | 3 of 5 | a slow format; a socket that hung up |
| 880003 | 13190c2b | 65,516 | 796,084 | 412 | 5 of 5 | |
| 880004 | 13190c2b | 61,515 | 695,189 | 442 | 2 of 5 | needless takeovers; a late one; a waiting fsync |
| 880005, the fleet | 13190c2b | 380,166 | | 68 | 1 of 1 | |
| 880008 | fa392475 | 61,551 | 1,600,551 | 421 | 5 of 5 | |

They judged 157,134 reads, 5.4 million cells, 212 migrations, 91 stale guests, 111 takeovers and 111 late writes. Rightful guests were refused 13 times,
and the judge excuses 12 of those by a fault or a rival. Seed 880000 dropped writes on purpose, and was caught 139 times.

The fleet had 48 hosts, 6,000 images and 200 TiB, and was formatted with `--force` to avoid the slow format. Forty hosts grew in one second, and the slowest bystander took 0.8 s.
Five writes came up to 91 s late, and none landed.

## The red labs

- **Hosts that nobody needed were taken over.** Four fell silent together, and one image was wanted. All four were taken over at 35 s, so the guests of two that came back at 90 s got `EIO`.
  That was a documented weakening of P8, and 0123538e removes it. The same lab is green on cddd1e7. The judge also reported two late writes, which were the checker's own doing:
  a held guest was ended with its last 0.7 s of records unwritten. The array's log has no write of that host during its outage.
- **`format` of a blank 200 TiB did not end in 200 s.** It asked what is mapped one GiB after another, some 204,800 times. e71699d0 asks 32 at once, and seed 880008 formatted the same LUN at the same latency.
- **An fsync waited behind a write that waited for space,** three times. That is known issue D8.
- **A socket hung up on a starting target** as its daemon was killed. That fits [the moment before a connection is stored](../kept-exports.md#what-still-disconnects-qemu), and was not traced further.
  QEMU tries again then, and the checker's client does not.
- **A `sendfile` of 1 MiB took 7.5 s,** against a limit of 5. That host's own overwrites took up to 1.4 s meanwhile, so the load is the likely cause.
- **A needed takeover began after 1.09 s,** against a limit of 1. That includes starting `dd` under the same load.

Not checked: kernel paths, timed fencing, real QEMU or libvirt, restores, upgrades, repair, and 120 hosts.
