# The promises of 0.4, under faults

Somebody who wrote none of atsfs listed its promises, recorded what clients sent and got while hosts failed, and judged the record. All ran as real processes on the simulated SAN.

**No run showed atsfs losing a confirmed write, sharing a block, or letting a fenced host's write land.** Two things did lose data:

- **`backup --keep` deleted history** in two ways, and could stop a disk's backups for good. All three are [cured](../bugs/a-former-jobs-backups-go-by-the-clock.md).
- **QEMU 7.2 corrupted a qcow2 image.** It [does so without atsfs too](../bugs/qemu-widens-a-zeroing.md).

The machine had 32 cores and a load of 50 to 160, so times say little.

## The promises

P1 to P12 are those of docs/reference.md. The brief's five are P1 to P5.

| Promise | How it was judged |
|---|---|
| P1. A confirmed write survives | Each read against the history of writes, also after all hosts and the array crash together |
| P2. No block belongs to two files | Stamped sectors, a separate reader of the LUN's maps, and `atsfs check` |
| P3. Nothing of a host lands after its takeover, and it gets errors | The array's own log, and each call on a fenced file |
| P4. One writer; a migration's destination sees all; a stale VM is refused | Migrations with locks, without, and on sockets, beside rivals and stale guests |
| P5. Refusal before overlap; reclaimed in time | 40 hosts growing in one second. A dead host that nobody needed took 124 s, of 180 |
| P6. Unwritten ranges are zeros | LUNs that were filled with old data first |
| P7. `ENOSPC` means full | One host must reach 99% at the end |
| P8. A stall costs only time | Every error and takeover needs a cause in the record |
| P9. A stalled host delays no other | No call on a healthy host may take 5 s |
| P10. Writes become visible | Reads and sizes from other hosts |
| P11. Snapshots are exact, of one instant, and never change; so are clones | An exact model, under busy guests, with packing and cached templates |
| P12. No guest gets its host fenced | Floods, and killed or paused ring proxies. The bound on memory was not measured |
| The hosts mend any one destroyed page while VMs run | Pages of busy clones and their templates made unreadable, noise or zeros |
| A busy array is shared | Only that answers stay right while floods are held. Shares were not measured |
| A backup run takes every file, can be killed, and restores exactly | Each restore against the file as it was |
| `--keep` deletes nothing that a rule keeps, also of a former job | A model of the rules, on a calendar that could be moved |
| `move` keeps content, snapshots and attributes, can be repeated, and loses no write of a running VM | A model of the files; a guest under libvirt that knows what it has synced |

## What was run

| | 74c6d2d4 | 8b4356e5 |
|---|---|---|
| The checker, with 4 to 48 hosts | 16 runs: 2,143,063 calls, 1,519,765 requests of busy guests, 1,063 faults | 7 runs: 193,869 calls, 2,009,142 requests, 889 faults |
| Guests with an exact model, imitated or in real QEMU, on sockets, file exports and the mount | 6 runs: 6,267,593 requests, 469 faults | 5 runs: 4,830,337 requests, 337 faults |
| Destroyed pages beside clones, within the checker's runs | 65 | 51, of which 29 beside restarts of daemons |
| Packing, on the second commit with a full volume | 13,361 writes, 250 snapshots, 16 faults | 8,639 writes, 142 snapshots, 38 faults |
| Backups | 22 nights, 163 restores, 20 faults in a run | 13 nights, 57 restores, 15 faults; 35 rounds shared by three hosts, 1,868 files compared |
| Disks that pass between jobs | 180 rounds, 313 restores, 42 faults | 105 rounds, 171 restores, 22 faults; the rule alone, 931,422 rounds |
| Moves | 11 of trees and 24 of a running VM, 51 faults | 14 and 13, 30 faults |

The cures of `--keep` had 361 more rounds on real processes, and 2.8 million of the rule alone. On 8b4356e5 a real guest on a read-only socket also went through 14 rightful migrations, some between the two commits.
Seven of the 116 destroyed pages were still reported after 12 s, and got `check --repair`. No guest saw an error from any.

### 48 hosts, and 90 seconds

These had 6,000 images and the default deadlines, on 74c6d2d4.

| Stall | Runs | Result |
|---|---:|---|
| One host has writes queued, and a peer takes its image | 4 | Its writes arrived 90 s late, and were refused |
| In two of those, five more hosts that nobody is to need: stalled in three ways, paused, and cut off | 2 | No error in nine of the ten cases. The tenth is among the reds |
| All 48 hosts together | 1 | No takeover, and no error from the stall |

### The final code

These ran side by side for nine minutes, on a7777e47.

| Run | Work | Faults | Result |
|---|---|---:|---|
| 48 hosts, 6,000 images, default deadlines, a 90 s stall | 625,894 calls | 75 | Green. Eleven writes came after a takeover, up to 90 s late, and none changed the LUN |
| Destroyed pages beside clones; migrations | 23,868 calls, 391,954 requests, 17 pages, of which 2 got a repair | 138 | Green |
| Floods, clones that share templates, and real QEMU | 1,411,147 requests | 121 | Green |
| Packing | 7,348 writes, 133 snapshots | 8 | Green |
| Backups | 12 nights, 48 restores; 11 shared rounds | 13 | Every restore was exact. The empty lock file below was left again |
| Disks that pass between jobs | 81 rounds, 122 restores; the rule alone, 931,422 rounds | 15 | Green |
| Moves | 8 of trees, and 33 of a running VM. In 28 the guest zeroed with unmap, and judged all that it read | 55 | Green |
| A guest on a read-only socket | 14 migrations | | Green |
| The load that broke qcow2, on tmpfs with `cluster_size=16k,extended_l2=on` | 1,176,463 requests, where the default format broke within 183,000 | | Green |

The moves were not run with the former overlay, so they do not show that it would have failed.

## Every red

| What was seen | Cause | Outcome |
|---|---|---|
| One round with a wrong clock deleted a former job's twelve monthly backups | That rule ran out by the difference of two timestamps | Cured |
| After a change of job with `--keep 30d`, every round to a volume failed from day 22 | Both histories were kept, and time stood still without a new backup | Cured for equal rules. D783 is the rest |
| With the first cure, a weekly job lost five of seven weeks when the disk left it | Its rule counted what a nightly job had taken earlier | Cured. Random histories on real processes missed this; reading found it, and the model of the rule shows it at once |
| With wrong clocks, the model differed in 48 of 785,458 deletions | In the three that were read, a misdated backup took one period's place | As designed |
| A real guest read another cluster's data from its qcow2 disk | QEMU: see below | Not ours to cure |
| Three `sendfile` calls took 5 to 10 s on healthy hosts. The bytes were right | It recurs with no fault, on a 20 ms array while a peer writes: once 8.3 s, usually 0.6 s. Probably the daemon drops pages that were read ahead, and the kernel then reads them singly | **Stands.** Guests do not read that way |
| The last fill reached 98.6% | A deletion was refused just after a mount, so 8 MiB stayed. Message and history fit D380 | **Stands** |
| Two snapshots that nobody had open could not be deleted, as "in use" | Their lock record had been mended, which gives a hold to a daemon that has just restarted. Alone, that ended after 30 heartbeats. In this run the restarts came faster | **Stands.** It is D353, with no absent host |
| A killed restore left an empty `.atsfs-restoring-...-lock` | The repeat skips a file that is done | **Stands** |
| 48 hosts: two writes got `EBUSY` | A guest had started on that image on the same host, as P4 says. The checker was older than that rule | Judge changed |
| Destroyed pages: three "healthy hosts taken over" | None was. The checker took the mending of a page of slots for a takeover | Judge changed |
| 48 hosts: a paused host that nobody was to need was taken over | The workload hands images to random hosts. By the array's log one had such a handoff, and its deletion began the takeover. The handoff's host was not recorded | It is now, and those hosts are never named |
| Packing: requests stuck on `ENOSPC`, and one page differed | The test had left the volume full. The page belonged to the batch that it gave up halfway | The test now frees its filler |

After each of the last four changes the lab was run anew, and was green. A second reader found the first versions of both changed judges too weak, and wrote eight wrong histories. The judges now catch all eight.
The two red records had been deleted by then, so only the weaker versions judged them again.

### The qcow2 image

Two of the guest's clusters had come to share one cluster of the image. The same load gave the same signs in 37 s on tmpfs, with no atsfs and no fault. This shows it every time with QEMU 7.2.22:

```text
qemu-img create -f qcow2 race.qcow2 64M
qemu-io -f qcow2 blkdebug::race.qcow2 -c 'write 0 64k' -c 'write -z 0 64k' -c 'break write_aio A' \
  -c 'aio_write -P 7 36k 4k' -c 'wait_break A' -c 'write -z -u 8k 4k' -c 'resume A' -c aio_flush -c 'write -P 9 10M 4k'
qemu-img check race.qcow2
```

A write to one part of a zeroed cluster is in flight while another part is zeroed, which frees the cluster. Turning discards off in qemu-io did not prevent it, and raw images never showed it.
The red run's own image was not kept, so the match rests on those signs. Later versions of QEMU were not tried.

## Can the checker go red?

| Sabotage | Result |
|---|---|
| The guard `origins_data_is_no_hole` removed | 22 violations |
| `blocks_are_zeroed` removed | 26 violations |
| `device_fence` removed | **Green at first.** Late writes were judged only after a preemption, and there was none. A new judge asks that nothing of a host changes the LUN after its takeover: 82 violations |
| A refused write changed to a good one in the record | Caught |
| `--keep 1` given behind the model's back | Missed in a run of 12 rounds, caught in one of 22 |

Four of the runs with 48 hosts and three with destroyed pages began before that judge existed. The old judge saw the late writes of two of those, and a third's were read by hand in the array's log. The others had no takeover.

## Not covered

- Real arrays, kernel paths, timed fencing, Proxmox, and any QEMU but 7.2.
- libvirt's hook, tickets of saved VMs under it, and recovery of VMs. Only `move` ran under libvirt, and its host never died.
- Backups of VMs with a freeze, over ssh, or by the timer.
- Destroyed pages together with takeovers.
- Latencies, shares, limits and the bound on memory. Quotas only in their upper bound.
