# New seeds and upgrades of 0.4

Of 138,815 new seeds on two commits, eight were red. None showed a lost write or a wrong byte.
One was a delay, which is fixed. Four show three open issues with destroyed pages, of which one is new and two need an offline repair. Two are false alarms. **One is not explained:** a takeover that may have come too soon.
A ninth seed, from another run, showed a false `ENOSPC`, which is fixed too.
The verdicts are model-labelled, from the traces and the code, by a reader who had written none of it. None was tried on real processes.

## What ran

The hosts had the daemon's own options. The green seeds held 281 million requests and 288,770 takeovers. A seed cost 0.3 s of a processor.
The ranges took turns, five seeds at a time. Each counts up from its million plus 431,000 on 74c6d2d4, and plus 447,000 on 8b4356e5.

8b4356e5 has both fixes and the last features. **It had fewer than 100,000 seeds of its own,** since the campaign took only idle time. No later commit had any, and none up to a7777e47 changes what the simulation runs.

| Million | Kind | On 74c6d2d4 | On 8b4356e5 | Red |
|---:|---|---:|---:|---:|
| 5 | ordinary | 2,155 | 4,790 | 0 |
| 9 | filled journals | 860 | 1,915 | 0 |
| 55 | zeroing ahead | 1,290 | 2,875 | 0 |
| 65 | few keys | 1,290 | 2,875 | 0 |
| 75 | destroyed pages | 4,305 | 9,575 | 2 |
| 79 | destroyed pages and filled journals | 860 | 1,915 | 0 |
| 91 | snapshots | 1,725 | 3,830 | 0 |
| 93 | packs | 3,875 | 8,620 | 1 |
| 95 | clones | 3,445 | 7,660 | 1 |
| 98 | clones and many early records | 2,155 | 4,790 | 0 |
| 99 | snapshots and destroyed pages | 2,585 | 5,745 | 0 |
| 205 | paths that come and go | 1,075 | 2,395 | 0 |
| 275 | paths that come and go, destroyed pages | 860 | 1,915 | 1 |
| 293 | paths that come and go, packs | 430 | 960 | 0 |
| 295 | paths that come and go, clones | 430 | 960 | 0 |
| 305 | shared keys | 1,075 | 2,395 | 0 |
| 375 | shared keys, destroyed pages | 860 | 1,915 | 1 |
| 393 | shared keys, packs | 430 | 960 | 0 |
| 395 | shared keys, clones | 430 | 960 | 0 |
| 405 | refused sessions | 1,075 | 2,395 | 0 |
| 475 | refused sessions, destroyed pages | 860 | 1,915 | 0 |
| 493 | refused sessions, packs | 430 | 960 | 0 |
| 499 | refused sessions, snapshots and destroyed pages | 430 | 960 | 0 |
| 505 | slow zeroing | 1,075 | 2,395 | 0 |
| 575 | slow zeroing, destroyed pages | 860 | 1,915 | 0 |
| 595 | slow zeroing, clones | 430 | 960 | 0 |
| 1,005 | long errors | 1,290 | 2,875 | 0 |
| 1,075 | long errors, destroyed pages | 1,720 | 3,830 | 1 |
| 1,093 | long errors, packs | 645 | 1,435 | 0 |
| 1,095 | long errors, clones | 645 | 1,435 | 0 |
| 1,099 | long errors, snapshots and destroyed pages | 430 | 960 | 1 |
| 10,005 | timed fencing | 1,290 | 2,870 | 0 |
| 10,093 | timed fencing, packs | 430 | 955 | 0 |
| 10,095 | timed fencing, clones | 430 | 955 | 0 |
| 11,005 | timed fencing, long errors | 860 | 1,915 | 0 |
| | All | 43,035 | 95,780 | 8 |

## The red seeds

| Seed | Commit | It said | Verdict | Cause |
|---|---|---|---|---|
| 93432242 | 74c6d2d4 | P5: an orphan was never freed | The product, [fixed](../bugs/a-rescuer-leaves-an-orphan-unswept.md) | A restarting daemon left its rescue slot with the orphan's lease, after the sweep had passed. |
| 1075448383 | 8b4356e5 | progress: a sector was not mended | The product, D430, [open](../../docs/known-issues.md) | h2 crashed in a checkpoint: the root page had landed at 4.105 s, and the leaf's write was held and then aborted. That file's lease was destroyed at 4.965 s. No host could take h2 over. |
| 1099447513 | 8b4356e5 | P8: an error that the array did not cause | The product, D447, [new and open](../bugs/a-dead-rename-blocks-a-buckets-mending.md) | A host died in a rename over a file, and the bucket was destroyed 48 ms later. The mender found two files with one name, and refused. |
| 75456345 | 8b4356e5 | progress: a sector was not mended | The product, D447 again | h1 died in a rename at 9.04 s, and the bucket was destroyed at 9.34 s. |
| 95454567 | 8b4356e5 | P8: a takeover that needed nothing | Not explained, D448 | h3 was under a fault from 12.95 s. h1 took it over after 20 s, which is past the grace of 15 s and within the stale window of 120 s. What h1 needed of it, if anything, was not found. |
| 75451602 | 8b4356e5 | P9: waited 30.3 s for its own image | The product, D440, [open](../bugs/a-checkpoint-waits-for-a-new-files-lease.md) | A new file's lease was destroyed at 16.8 s, and a checkpoint began to wait for it at 18.4 s. The mending waited until 50.1 s for a dead peer's takeover, and the journal filled. |
| 375447163 | 8b4356e5 | P9: a reset with no cause | The checker, [D443](../bugs/referee-blames-a-second-mending.md) | A mender of the slots was evicted just after its reset. The next one's reset was rightful. |
| 275447702 | 8b4356e5 | P9: a reset with no cause | The checker, [D446](../bugs/referee-blames-a-late-reset-for-a-path.md) | A host ended the commands of a path that had vanished. Its reset had to wait for a login and for a peer's. |
| 1000700574, not of this campaign | 7c43aa16 | P2: region records are wiped | The product, [fixed](../bugs/a-write-is-refused-beside-wiped-regions.md) | A mender zeroed a page and died. The search for space skipped that page, and said that the volume was full. |

A run ends at its first broken promise, before the files are read back. So five were also run to their ends, and then passed every check:
93432242 with its fix, 75451602, 375447163 and 275447702 without the one objection, and 1000700574 with 700 s more for the patrol.
1075448383, 1099447513 and 75456345 cannot end without an offline repair, so their files were not read back. Nor were those of 95454567.

No checker was changed. One like 1000700574 can still be red, if no request meets the wiped page: in that range the last check does not wait for the patrol.

## Upgrades

Daemons of ed8c2640 were replaced by the changelog's steps, first by those of 74c6d2d4 and again by those of 8b4356e5. All 46 cases passed both times.

| Test | Cases | What runs |
|---|---:|---|
| `tests/guests/test_upgrade_under_load.py` | 6 | A QEMU checks every block of a clone, on the mount, a file export or a socket. Three hosts are reloaded in turn, with snapshots and migrations between old and new, and then the volume is upgraded. A host also goes back. |
| `tests/guests/test_upgrade_at_bad_moments.py` | 28 | The old daemon goes with writes stalled, or with a guest that is fenced, paused, saved or about to migrate. Each release replays the other's journal. |
| By hand | 12 | `--background`, custom initiator names, two portals and timed fencing, under such guests. The real systemd unit, under open files. |

The first two also passed ten runs each on the earlier code. No Debian package was installed over another.

The documents lacked two sentences, which the changelog now has. `atsfs status` must be asked before the new program is installed, and going back to 0.3.2 needs an unmount.

## What is stored

The volumes of each release, and the streams of each that has any, open whole. 8b4356e5 has added these to `tests/stored/`, and `tests/stored_tenant.py` says what they hold:

- a clean volume with packs, a clone, a large sparse image, a received image, and a tenant's quota, weight and limit;
- the same after a crash in the middle of a packing;
- full and incremental streams, and one of a clone;
- two rounds of backups, in a directory and on a volume. The test restores them, and sends a further round that must be incremental.

Those backups have no VM's XML, and no rule for pruning.
