# A check of the promises at 1c06c9fa

An independent test recorded clients' requests on real daemons, while hosts were killed, paused, cut off and restarted, and judged the record.
**No run lost data or read wrong bytes.** Of 31 runs, 23 were green. Five of the red ones show two small new bugs, one shows a known weakness, and two were the checker's.
The verdicts are model-labelled: a language model made them, and no person has checked them. The load was mostly 130 to 240 on 32 cores.

The runs had 1.3 million calls, 5.8 million requests of busy guests, about 3,500 faults and over 119 destroyed pages. They judged 336 migrations, 169 stale guests, 459 snapshots, 170 clones and 10,889 racing calls.
Both fleets had 48 hosts and 6,000 images, of which 40 hosts grew theirs in one second. In each, writes came 90 s late, and none landed.

## The runs

All seeds were new.

| Part | Seed | Calls | Busy guests' requests | Faults | Result |
|---|---|---:|---:|---:|---|
| albums | 14100406 | 17,351 |  | 99 | green |
| albums | 14101518 | 25,475 |  | 129 | green |
| albums | 14102527 | 27,857 |  | 133 | red: 2 |
| busy | 14100607 | 12,083 | 750,026 | 54 | green |
| busy | 14101720 | 18,379 | 602,760 | 122 | green |
| busy | 14102628 | 34,569 | 2,186,261 | 94 | green |
| damage | 14100304 | 14,781 |  | 72 | red: 4 |
| damage | 14100304 | 18,203 |  | 81 | red: 5 |
| damage, with deaths, stalls and restarts | 14101314 | 18,092 |  | 196 | red: 3 |
| damage | 14102123 | 39,061 |  | 97 | green |
| defaults | 14100809 | 2,633 | 522,344 | 5 | green |
| fleet, 200 TiB | 14101011 | 289,935 |  | 49 | green |
| fleet, small regions | 14102932 | 370,629 |  | 48 | green |
| mixed | 14100708 | 64,119 |  | 102 | green |
| mixed | 14101619 | 55,675 |  | 106 | green |
| moves | 14100102 | 9,471 |  | 51 | green |
| moves | 14101213 | 25,268 |  | 118 | green |
| moves | 14102224 | 37,304 |  | 153 | green |
| names | 14100506 | 12,302 | 247,853 | 82 | green |
| names | 14101821 | 12,019 | 241,054 | 107 | green |
| paths | 14100910 | 22,562 | 525,760 | 68 | green |
| paths | 14102426 | 24,073 | 526,922 | 70 | green |
| races | 14100203 | 10,041 |  | 86 | green |
| races | 14101112 | 18,432 |  | 174 | green |
| races | 14101922 | 28,045 |  | 247 | green |
| races, mostly evictions and stalls | 14102325 | 28,046 |  | 260 | red: 1 |
| races, with deaths and errors of the array | 14103033 | 24,371 |  | 229 | red: 1 |
| races-damage | 14101415 | 23,675 |  | 83 | red: 1 |
| races-damage | 14102830 | 23,024 |  | 114 | red: 1 |
| races-damage, with deaths and restarts | 14103134 | 17,674 |  | 222 | green |
| racks | 14102729 | 17,578 | 214,759 | 37 | green |

`albums` has snapshots, rollbacks and backups; `names` given initiator names; `damage` destroyed pages; `defaults` 90 s outages at the default deadlines; and `racks` suspensions.
In `races`, guests, snapshots, rollbacks, receives, resizes, clones and protection race on one image, and `rm` races with `atsfs resume`.

Four more gave no verdict, by mistakes of the checker. Two mounts lacked `--allow-no-digests`. In `races`, a client deadlocked once (14100001). Once (14100203) a client kept a dead mount's directory open,
which raised alarms of `ENOTCONN`, and the search for an order did not end. The table has 14100203 as it ran after those were corrected.

Six sabotages were all caught: a dropped last write of a migration's source, spoilt sectors, a grace of half its length, a group of snapshots taken one by one, a rollback that claims a refusal, and cross-linked blocks.

## The red runs

| | Alarm | Cause |
|---|---|---|
| 1 | No order explained an image | **Product, new.** `atsfs resize +N` beside a `receive` adds to the size from before the stream, and both succeed. In all four runs the two overlapped just before the alarm. A test repeats it with no fault, 4 times of 4, and its control passes |
| 2 | The last fill reached 98.5% | **Product, new.** A migration's target had died with its host. After a later, orderly mount, `rm` of its disk gave `EBUSY` for a guest that did not exist. That lasts 30 heartbeats. A test with QEMU repeats it 3 times of 3, and its control passes |
| 3 | Two calls got `EIO` before any takeover | Product, as docs/repair.md says. A host was stalled for 6 s while its own slot was destroyed, and the mender removed its keys after the grace of 4 s. P8 would allow it the stale window, as with known issue D315 |
| 4 | A fault could not be made | Checker: it could destroy pages only in the first 256 MiB |
| 5 | A map had impossible blocks | Checker: its reader took a copy of a leaf that it had itself filled with noise. That seed was not run a third time |

The search for an order stops at an image's first alarm, so the rest of that image's record in the four runs of cause 1 is not judged.

## Changes to the judges

- A peer's write of a slot is now a takeover unless the slot's own bytes are live afterwards. That tells suspensions and menders apart.
- A suspended host may write again under keys that it has registered again, once it has won a heartbeat. No run needed that allowance.
- New: a slot that was fencing is never live again, and no write of a life lands after its recovery. The second was missing from the first ten runs, among them the fleet of 200 TiB.
- In `races`, a failed command has done nothing unless it says that it may have, or its machine died, or it is a `protect`, `unprotect` or `resize` beside a takeover.

No limit was loosened.

## The scripts of the bugs of 3b9bbe59

Of 66, 60 exit with 0. They ran once, without their controls.

| Script | Result | Why |
|---|---|---|
| `create_beside_a_peers_unlink_gives_estale` | Shows | Still a bug: known issue D171. 5% of the opens got `ESTALE` |
| `own_reset_causes_another` | Shows | Still a bug: known issue D195 |
| `cloud_init_iso_cannot_be_regenerated` | Shows | Known issue D154. The script does not mark its image as rewritable |
| `receive_strands_a_backup_where_holes_cannot_be_punched` | No set-up | `gocryptfs` was missing. With it, the script exits with 0 |
| `failed_receive_rolls_back_a_peers_writes` | No set-up | Aged: it waits to see a half-applied stream, and a `receive` is now one step. A copy that stalls after a fixed time passed at three moments, and a fourth came too late |
| `receive_gives_the_identity_to_other_bytes` | No set-up | Aged: it waits for the command's writing threads, and the daemon now applies the stream. Such a copy passed at eight moments |

## Not checked

Real QEMU under faults, since the guests here imitate it; libvirt, Proxmox, kernel devices, timed fencing, upgrades, offline repair and destroyed attributes. Of quotas only the upper bound was judged.
The promises on monitoring, security and most tools have no judge. `mixed`, `moves`, `fleet`, `albums`, `damage` and `races` do not ask who needed a takeover.
A page counts as mended once `check` exits with 0, which it does with one bad copy. Of 119 pages, 14 were left to `check --repair` after 12 s. Groups of snapshots did not race with other commands.
