# The promises, checked with snapshots and mending

**No lab lost data or gave a wrong answer, and no new bug was found.** Of 31 labs, 20 were green. Each red one is explained below from its record.
A model that wrote none of the code ran the check, and the explanations are model-labelled. The machine's load was 40 to 160 on 32 cores.

## What changed in the checker

No existing judge changed. The migrating clients seek to the end as QEMU does, and get their tickets by `handoff --here --from`, a direct TCP connection or their rings.

- **Snapshots.** A new client takes them from any host, of busy and of migrating images, alone and in pairs. It reads each again and again on any host, also after
  everything has crashed, and deletes it. Its judge wants every write that was answered before the cut, none that began after the command, one cut for a group, and the same bytes at every reading.
  The reader of the LUN's maps now knows the wide planes, so a block in two versions would show.
- **Lost pages.** A new fault makes 4 KiB of metadata unreadable, one page at a time, and may cost only time. Where no host has mended it within seconds, `check --repair` runs on a mountpoint.

Both sabotages were caught: spoilt sectors 32 times (seed 8675734), and snapshots that were taken too late 11 times (1222804).

## The runs

All seeds were drawn at random. A whole seed is five labs.

| Commit | Green | Red |
|---|---|---|
| fada0884 | 3620888 whole; 2103690 mixed; 3345519 busy; 8869612 and 6329996 moves; with snapshots 2167444 and 5960826 busy, 5119604 moves; 6057190 defaults, the second time | 6057190 defaults; 1698997 paths |
| 755c0a51 | 1197115 fleet; 9869482 mixed and full; 2845932 paths with snapshots | 2829946 full with snapshots; 9979866 and 2883059 with lost pages |
| cb7a6518 | | 8685352 fleet; 2063418 full with snapshots; 3945858, 3114776 and 3753457 with lost pages and restarts |
| 0a68db05 | 4075038 whole, but for one lab | its busy lab |

That is 2.3 million calls and 17 million requests of busy guests, under 3,292 faults. They had 547,094 reads, 8,744 lookups, 1,012 migrations, 418 stale guests and 304 late writes judged.
Of 1,014 snapshots, 637 were cut amid writes and 69 were groups; they were looked at 6,655 times. Twelve writes waited for space, and held up nothing else.
Both fleets had 48 hosts and 6,000 images, of which 40 hosts grew theirs in one second. The second had writes that came 91 s late, and none landed.

## The red labs

Documented behaviour:

- **8685352: 127 errors on one host.** The checker kept its daemon away for the whole stale window of 30 s, and calls failed at 30.0 s, as P8 says.
- **1698997: a reset 0.4 s after a foreign one.** A port had hung just before, and then refused logins, on an array with no verdict. That [costs a shared reset](../../docs/storage.md#paths).
  The judge takes that compound fault for a plain reset.
- **2063418: four exclusive locks were refused.** A shared lock's release had failed on a full thin array, and its host was then stalled until its takeover. The lock ended with that.
  The judge allows for one fault there, and not for two in a row.
- **3945858: hosts were taken over while their slots were lost.** Four times a daemon was restarted just then, which is known issue D65. Its other alarms, and four of 2883059, name hosts whose logs show no fence:
  the reader of the array's log takes the mending of a slot for a takeover. Later labs leave the slots out. Without restarts, two lost pages of slots cost no request (2883059).

The checker's own:

- **4075038: a guest with two disks was resumed after a rival had one.** The rival had left before the guest first got that disk, and 16 s before the takeover. The judge dates both disks from the first one's start.
- **6057190: a paused daemon died of `SIGHUP`,** in the second in which the shell job that had started the lab ended. In a session of its own the same seed is green.
- **2829946: a fill reached 84%.** Its `rm` cannot remove images that have snapshots. With those deleted first, 2063418 reached 99%. And the judge did not know the wording of a refusal for want of space.
- **9979866, 2883059: a page was not mended.** Nothing needed it, and the repair was run without `--yes`.
- **3114776: the same with `--yes`.** A repair takes 7 s or more there, and each daemon was restarted about every 5 s. That probably ended both repairs, but their errors were not recorded. 3753457 shows one that ended so,
  and worked when it was repeated. Without restarts a script mends the same kind of page.
- **3753457: a repair kept failing.** The hosts had mended the page meanwhile, and with nothing damaged `check --repair` on a mountpoint says to unmount every host. The volume was consistent.

So no lab with lost pages was green, though none had a wrong byte, or an error without a lost slot.

## Not checked

Any later commit. qcow2 tables, since no client has such an image; what status pages show; rollbacks, `send` and `receive`; quotas and `vm recover`. And still kernel paths, timed fencing, real QEMU or libvirt, restores and upgrades.
