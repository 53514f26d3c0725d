# The second independent check

A second tester, who did not read the implementation, listed the promises in the user documents,
compared them with [the history checker](../../tests/history/README.md), and added
[what it lacked](../../tests/history/small_files.md). Both sets of checks judged these runs.

## Verdict

**Both long runs failed, on one fault: an export can die needlessly at a restart of its daemon**
(finding 1). No run on these two commits shows a violation of P1 to P10: no lost, stale or foreign
byte, no second writer, no late write, and nothing wrong in `atsfs check`.

| | First run | Second run |
|---|---|---|
| Commit | e561e25 | e97807f (which fixes finding 2) |
| Seed | 770213 | 880417 |
| Load | 1,500 s | 1,200 s |
| Stale window, pace, bursts, calm | 10 s, 0.05, 8, 30 s | 15 s, 0.07, 6, 35 s |
| Entries: guests', errands' | 3,402,736, 788,229 | 1,917,066, 594,503 |
| Reads checked, fsyncs | 964,503, 446,560 | 544,137, 244,196 |
| Faults (of the whole array; of one path) | 972 (33; 206) | 709 (24; 165) |
| Keys preempted by a peer (a host has two) | 622 | 470 |
| Late writes that the array stopped | 677 | 420 |
| Images taken from a failed host; handoffs | 846; 995 | 625; 606 |
| Synced appends; attributes read | 66,956; 71,162 | 49,705; 53,100 |
| Contested names; directories moved | 438; 3,951 | 339; 2,934 |
| Clean checks of the volume in use | 116 | 93 |
| Restarts that an exported guest outlived | 41 | 30 |
| **Violations** | **4, all finding 1** | **1, finding 1** |

Each had 48 hosts, FUSE and vhost-user-blk, two paths and a volatile cache. They ran side by side
on one machine. The rest of the command was:

```text
python3 tests/history run DIR --small-files 1 --hosts 48 --exports 1 --paths 2 --size-gib 24 --fault-gap 1.2
```

## Findings

1. **An export comes back dead with "the array may have lost its cache", when it has not.** Not fixed
   in either commit. The guest must be restarted; nothing that it flushed is lost. This gave it
   every time (4 of 4, and 4 of 4 with a power cut after the eviction): export an image and write
   without a flush; evict the host, and let it rejoin with that guest still connected; export another
   image, and write, flush and write; kill the daemon and start it. The *second* export is dead.
   Without the first export or the eviction it lives. The count above is a lower bound: the logs
   show one more in the second run, which the check excused.
2. **An orderly restart killed every export if another host mounted meanwhile** and took the slot
   that had been left. Fixed in e97807f, and the reproducer passes there. The first checker saw
   neither this nor finding 1, because it accepts any error after a restart.
3. **A path can give ESTALE although nothing was deleted**: while another host renames it, or at the
   first use of a directory that another host has moved, while this host renames anything (38 of 100
   tries, against 0 of 100 on an idle host). It was documented, not fixed, and the check now allows
   it beside a rename. The runs had 88 and 44.
4. On 62e9e14, a reader without a lease got old bytes over 4 s after an fsync when one of the writer's
   two paths stalled. The fix for readers' lag was already on its way. Both long runs hold readers
   to 2 s with no excuse.

## The check was corrected twice

- As first judged, the two runs also had 1 and 2 reports of "a host failed without enough cause".
  Each host had been silent for longer than its window, and fenced, but an outage of the array then
  kept the client from its handle until the cause lay too far back. The check now looks back from
  the handle's last success. The same records were judged again; nothing was rerun. Only its
  author has checked this change.
- Before these runs: the test's guest gives up after 10 s without a daemon, which is not the export's death.

## Not covered

- The hour that was asked for. These are 25 and 20 minutes, on one machine and a simulated array.
- Any commit after e97807f.
- A full volume under load. ENOSPC came only in the final fill, which reached 99.9%, and EAGAIN never.
  One shorter run (6dd0d0e, 20 hosts, 240 s) began 90% full, and showed only findings 2 and 3.
- Short delays: P9 is held only to 60% of a window, and not within a window of a fault of the array.
- Media errors, garbage in torn sectors, jumps of clocks, `atsfs grow`, kernel block devices and real QEMU.

## Afterwards (added by the author of the fix, who did not write these checks)

Finding 1 is fixed in 778844e, with a test that failed before. The change to the check, from the
handle's last success, is sound: a fence is final for a handle, however late its client notices.

The same checker then ran once on that code, for 400 s at 48 hosts (seed 990521, window 10 s; 904,119
entries, 254 faults). It found nothing against P1 to P10 and no needless loss of the cache, but it
was **red on one report** of an export that died. h27 was killed for 8 s, and the whole array was
paused for 10 s across its restart, so it mounted 12 s after the kill, as soon as the array answered.
The test's guest gives up after 10 s without a daemon, and the check allows for that only when the kill
alone lasts so long. That reads as a gap in the check. It has not been changed, and the run was not repeated.
[The third check](third-check.md) settled it.
