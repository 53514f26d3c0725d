# Figures that were not taken again for 0.4

The manual had these, of the commits named. Those that name none are of 46a540c6, and the bad days are of one round.
A cell has the median of three rounds, with the worst in brackets. The simulated SAN took 200 us unless another time is given. [The rounds of 0.4](rounds-of-0.4.md) have newer figures for the number.

## Sharing an array

Twelve hosts share 10,000 commands a second, at 1 ms. These are of 1447be47, with `--zero-ahead=0` and three fleets at once.
The p99 is quiet guests', to calm, from the third second. **With the first second, floods make it 36 to 66 ms,** against about 2.

| Work | Result | Target, all met |
|---|---|---|
| Two hosts flood sockets with 4 KiB; 1 MiB: p99 | 2.3 (2.4); 2.0 (2.0) | 4 |
| On files | 2.4 (2.5); 1.8 (1.9) | 4 |
| Thick, one round | 99; 265 | |
| 4 KiB at 5 ms, one round | 2.4 | 4 |
| Every host does every chore, two rounds | 3.5, 2.9 | 4 |
| A boot storm: each host's reads of the template | 1.03 (1.04) | 2 |
| A lone guest's rate | 9,981 (9,972) | |

These are of aea68c48, also with `--zero-ahead=0`. Weights of 1 and 3 on sockets gave 3.04 (3.04) at 1 ms, and 3.02 (3.13) at 5 ms.
In one round at 1 ms, one host backed up 6,000 disks in 403 s (target: 900). A guest's p99 beside it was 2.2 times calm, which **misses** 1.5.

## Deleting snapshots

In one round at 1 ms, deletion moved 3.45 bytes for each changed byte, or 6.9 with packing (target: 10). A snapshot kept 3.0 (16).
Scaled from eight disks, a night of 15,000 takes 1.12 hours (2).

## Bad days

Guests on 120 mounts send 45,000 requests a second, and the array serves 100,000 commands.
There are 15,000 images, 256 keys and no verdict on draining. Each figure is of **one round.**

| Day | Figure | Result | Target, all met |
|---|---|---|---|
| Keys are short | Keys in use | 241 | 256 |
| 32 hosts die | Resets; until all is writable; the longest request | 1; 20.3 s; 0.18 s | 2; 30; 5 |
| A power cut | Until all is writable | 54.0 s | 60 |
| A controller fails | The longest request | 3.15 s | 5 |
| Every daemon restarts | Resets; changes of keys for each | 0; 4 | 0; 10 |
| Three pages of metadata are lost | Guests' errors | 0 | 0 |
| `status`; `check` | Their cost | 0.15 s and 8.8 MiB; 2.3 s | 1 and 16; 60 |

## Older figures

**These are of ca7398d8,** which had no digests, ring proxies, flat path or scheduler, and its array did not poll.
Other fleets ran beside it, which can flatter ratios to calm, and up to 5% of the time was stolen. The journal has [its rounds](figures-of-one-commit.md).

The number was 0.98 (0.99) on the mount. On a socket it was 1.14 (1.18) at 1 ms, 1.83 (1.95) with no cache and no FUA,
1.29 (1.45) while a host fails, and 1.22 (1.56) just after snapshots.

| Work | Result | Target |
|---|---|---|
| Random writes of 512 bytes, to aligned ones | 0.66 (0.64) | 0.45: met |
| The same in a log | 0.95 (0.92) | 0.9: met |
| The time of a 10 KiB append, in aligned writes | 1.95 (1.98) | 1.5: **missed** |
| `atsfs cp` in; within; out, to the bare LUN | 0.51 (0.50); 0.42 (0.34); 0.50 (0.50) | 0.7: **missed** |
| Reads by `tar`; by `dd` of 4 KiB, MiB/s | 12.2 (12.2); 5.1 (4.9) | 100: **missed** |
| libvirt refreshes 1,000 images at 1 ms, one round | 16.6 s | 10: **missed** |
| Reads under 32 snapshots, to none | 0.88 (0.80) | 0.9: **missed** |
| Overwrites under them | 0.99 (0.97) | 0.9: met |
| A snapshot; a first clone of a full 4 TiB, under skewed writes | 21 (28); 41 (51) ms | 100: met |
| The longest request meanwhile | 3.0 (5.4) ms | 5: met at the median |
| 1,000 clones from 48 hosts | 3.3 (3.4) s | 10: met |
| A night of backups on 48 hosts: guests' p99, to calm | 2.6 (12.3) | 1.5: **missed** |
| `send`, to one reader of the bare LUN | 0.87 (0.86) | 0.7: met |
| Sending 1,024 changed pages of 4 GiB; of 4 TiB | 132 (148); 190 (200) ms | follows the changes: met |
| 120 hosts trim, one round: p99, to calm; MiB freed a second | 2.17; 2,130 | 2; 3,641: **missed** |
| 1,000 images are deleted, likewise, after a disturbed calm | 0.76; 4,350 | met, but [not always](bad-days.md) |
| The volume fills: the longest wait; others' p99 | 3.5 s; 1.14 | 10; 2: met |

## Where atsfs is slower

On sockets, thick wins at first writes, 1 MiB requests, depth 1, and with two keys.
A first write costs three commands, or six with no FUA.

On earlier commits:

- A snapshot takes [up to half a second](snapshot-commands.md#measured) if its guest scatters a thousand writes a second over terabytes. Only a frozen guest waits.
- libvirt's refresh of a pool takes [11 round trips for each image](pools-and-listings.md), so keep pools small.
