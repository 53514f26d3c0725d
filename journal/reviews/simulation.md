# What the simulation found, and what it hid

**The problem.** One overlap is a corrupted disk, and the faults that matter take 90 s and 48 hosts.
So the shipping code runs under virtual time ([docs/testing.md](../../docs/testing.md)). A seed is about
a minute of cluster time and 20 ms of one core.

## Choices

**Ranges of allowed answers, not a search for a linear order.** Each read is held against the changes
that overlap it: any is allowed that no later change, owed to this reader, has replaced. That is weaker
than linearizability (two reads may see racing writes in either order), but costs little, and is what
the promises say. It is stronger in one way: while the array keeps its cache, unsynced writes are owed.

**Excuses.** A system that refuses everything keeps P1-P6. So every error, eviction and long wait needs
a fault that explains it, and only the code that injects a fault can grant one. Most of the bugs in
[bugs.md](bugs.md) from this layer were found that way, or by the calm phase's count of blocks.

**Mutations are shown by scenarios, not by seeds.** A seed means another run after any change to the
code, so a demonstration by seed would rot. Random seeds were tried first, and said something about
the checkers too: with up to 400 seeds each, 15 guards of the core could be removed and nothing went red.
Each got a scenario. Holding one request at each of its commands while another runs (`race_*`) was
the most productive kind.

## Wrong guesses

- The calm phase filled the volume and read each new block, to find stale bytes. The reads stopped at
  the end of the file, just after the write, so they could find none: removing `blocks_are_zeroed` left
  every scenario green. Only the mutations showed it.
- A crash in the middle of a truncate may leave either size, so the checker allowed old bytes for ever
  after, and `scrub_after_crash` survived. Now a size that a new holder has seen is binding.
- Removing `device_fence` does not break the 90 s stall inside the array: the sweep of leftover keys
  aborts the write after two windows.
- Ending all faults took three tries. A command let go by one fault can be caught by the next, even a
  minute later, behind a slow abort. That cost 50 false alarms in the third campaign.

## Campaigns

Seeds 1 to 1,000,000, three times, with fixes between, and then a million new ones. Each took 2 to 5 minutes on 128 or 200 cores.
Hours and counts are of the seeds that passed.

| Commit | Cluster-hours | Requests | Takeovers | Red seeds |
|---|---|---|---|---|
| just before 36d2d54 | 16,068 | 631 million | 1,869,679 | 138 |
| 36d2d54 | 16,384 | 626 million | 1,870,900 | 11 |
| 520f965 | 16,387 | 627 million | 1,871,044 | 57 |
| e97807f, seeds 1,000,001 to 2,000,000 | 16,431 | 628 million | 1,865,901 | **0** |
| ed18a08, 1,300,000 new seeds | 22,110 | 832 million | 2,344,351 | 2 |
| 31f6571, 1,211,000 new seeds | 20,584 | 772 million | 2,202,499 | 2 |
| fc448b8, 1,001,000 new seeds | 17,034 | 639 million | 1,815,020 | **0** |

No red seed reported lost data, a block in two files, a read of another file's bytes or a write after a
takeover. Some of each kind of report were traced, not all. They were mistakes of the harness, and the rows of bugs.md that name the campaign. The
fixes for the third were checked against its 57 seeds and 30,000 new ones (at 1e61913, none red). The
fourth had the narrower excuses of [safety-review.md](safety-review.md), and 3,449 seeds with 48 hosts.

The last three belong to [the third independent check](third-check.md).

Two evictions of the third campaign (seeds 612078 and 679753 at 520f965, both against P8) were fixed
later; [safety-review.md](safety-review.md) says how.

**Crash points.** CI tries 268 steps of twelve operations: some 3,700 single crashes and 9,200 double
ones. `--thorough` was run to its end, at 36d2d54, for mount, unmount, checkpoint and handoff: 43,687
double crashes. None was red.

## Rare paths

In how many of the third campaign's seeds each was reached. Never reached: `write_same_rejected`; the
simulated array always has WRITE SAME.

| Path | Seeds | Path | Seeds |
|---|---|---|---|
| `create_in_replaced_directory` | 1 | `reader_view_outdated` | 131,041 |
| `owner_rewrote_damaged_record` | 81 | `replay_skipped_released_region` | 133,156 |
| `own_path_reset` | 115 | `page_copies_differ` | 144,712 |
| `rescue_slot_taken_over` | 158 | `reset_for_missing_key` | 148,213 |
| `held_file_was_unlinked` | 195 | `lost_reply_had_won` | 148,271 |
| `check_looks_again` | 348 | `journal_write_failed` | 154,449 |
| `heartbeat_beat_takeover` | 472 | `joined_through_rescue_slot` | 163,990 |
| `metadata_sector_unreadable` | 873 | `reader_waited_for_silent_writer` | 183,115 |
| `name_left_locked` | 1,050 | `replay_skipped_released_file` | 219,518 |
| `sweep_found_replaced_file` | 1,228 | `region_race_lost` | 242,422 |
| `journal_sector_after_gap` | 3,412 | `volume_full` | 242,525 |
| `gave_up_waiting_for_space` | 7,995 | `unflushed_writes_resent` | 279,477 |
| `found_own_slot_taken` | 9,132 | `scrubbed_beyond_end` | 340,565 |
| `map_leaf_evicted` | 16,369 | `path_met_notice` | 386,580 |
| `abandoned_name_lock_settled` | 24,542 | `recovering_own_predecessor` | 404,857 |
| `waited_for_checkpoint` | 25,960 | `command_straddled_disturbance` | 404,950 |
| `own_path_preempted` | 28,591 | `command_lost` | 472,519 |
| `path_registered_again` | 43,752 | `leftover_key_swept` | 496,285 |
| `silent_path_dropped` | 49,383 | `request_held_for_heartbeat` | 507,714 |
| `unflushed_log_full` | 61,554 | `discarded_block_revived` | 607,852 |
| `recoverer_yielded` | 89,840 | `free_waits_for_region` | 610,710 |
| `recoverer_replaced` | 90,053 | `region_given_back_on_request` | 687,617 |
| `handle_superseded` | 96,931 | `waited_for_lease` | 900,571 |

## The last campaign

Of each 100,000 seeds, 60,000 were ordinary, 10,000 came from each of the three harsher ranges, and 10,000 had timed fencing.

| Commit | Seeds | Red |
|---|---|---|
| a9f22b8 | 100,000, from 20,000,001 | none |
| a818961 | 100,000, from 40,000,001 | 40058936 and 540004773 (P9) |
| **234d2d7**, whose core is final | **1,000,000**, from 60,000,001 | **none** |

The million held 17,688 cluster-hours, 660 million requests and 1,814,258 takeovers; 3,521 seeds had 48 hosts.
No seed reached `create_in_replaced_directory` or `write_same_rejected`.

In both red seeds a host handed an image off and stayed on as a reader. A read that came during the release
queued for the image's one semaphore, behind a write that then waited 2 s to be refused. Such a read now waits
for the release alone (`Image::await_reopening`). Letting go of the semaphore while a write contends would have
cured more, but every invariant of `Image` rests on it. So the same 2 s are still possible after a release or a load
that met an I/O error, where the simulation does not check delays, and for a close, a lock or a read with no lease.

## After the fixes of 0.3

200,000 new seeds ran at 51437149, from 34,000,001 on in each range: 60,000 ordinary, 30,000 with long errors, 50,000 with slow zeroing, 30,000 with a reserve and 30,000 with timed fencing. Later fixes have changed the core again.
Four were red, and none of those lost data.

| Seed | What broke | Now |
|---|---|---|
| 534013040, 1534006393 | [A reset with no cause](../bugs/reset-with-no-cause.md) | fixed |
| 34042266 | [Writes waited a minute each](../bugs/each-write-waits-for-a-handoff.md) | open |
| 84012467 | [A sync failed, and the next succeeded](../bugs/sync-fails-for-a-read.md) | open |

Another 200,000 ran on the last core, which is that of 44d8af2c, from 36,000,001 on in each range. Six were red: 36003382 for that sync, and [five others](../bugs/five-red-seeds.md), which are open.

## What the checkers judge

| Promise | What is checked | Where |
|---|---|---|
| P1 | Every byte read comes from a write that no answered write has replaced, synced or not, whatever became of the array's cache. Sizes likewise. A file that nobody removed still exists. A failed sync stays failed. | `checkers/content_history`, `name_history` |
| P2 | `atsfs check` finds no overlap and no leak. An overlap also shows as foreign bytes under P6. | `calm_phase` |
| P3 | In the array's audit, no command of a life changes the medium once its slot says `drained`. No write that it begins later succeeds. Once the slot says `recovered`, no read, seek, change, sync or lock does either, even from memory. | `checkers/fence_watcher`, `users/checked_file` |
| P4 | No lease is granted while another host holds a conflicting one, unless that host has been recovered. A new holder reads what the last one wrote. An old handle is refused once another host has written. No third host gets in while a handoff's name stands. No two live slots have one name. | `checkers/lease_history`, `handoff_history`, `users/checked_file` |
| P5 | Within the stale window and a minute of the last fault, every dead host is recovered, and every deleted block is free and counted. Timed fencing gets the extra time that P5 allows it. Nobody is refused a lease in favour of a host that it has seen silent for well over the grace. | `calm_phase`, `referee` |
| P6 | A byte that no write explains is zero. Each write has its own pattern. | `checkers/content_history` |
| P7 | No ENOSPC on a volume with room, nor from an array that had room again when the write began. On a small one, one host reaches 99% of the free space, and overwrite, discard and delete still work. | `referee`, `calm_phase` |
| P8 | No host is fenced unless it alone was held up for a third of a grace, or evicted; nor well before the stale window unless its recoverer was asking for something, or it had a takeover of its own. A stall of all hosts, a power cut and a clock jump are no excuse. No EIO unless the array failed a command. | `referee` |
| P9 | A host that is well never waits two thirds of a grace for an image that it holds, growth included. Each reset of the LUN is for a fault on its sender's paths, or is one of at most two for a host that is being taken over, and one more for each fault or 30 s meanwhile. | `referee` |
| P10 | What was closed is seen by whoever opens it next. Names and attributes are always current. A reader with no lease lags an fsync by at most 2 s, under any fault, and not at all if it is open for writing. | `checkers/content_history`, `name_history` |
| [Locks](../../docs/filesystem.md#locks) | No two owners hold conflicting locks until the host of one is recovered. A holder reads what the last one wrote, and can overwrite it. Nobody is refused for a lock that nobody holds or wants, and in the end all are free. | `checkers/lock_history`, `users/lock_users` |
| [Resuming](../../docs/guests.md#after-a-takeover) | In a third of the runs, guests outlive their hosts' lives. One that is woken finds no other's write, and all of its own, flushed or not. One that is resumed had no rival. Each refusal has a cause. | `users/guest` |

## Crash points

A *step* is any command that can change the array. For each step of eighteen operations, the host is
stopped in seven manners (`crashes/interruption.h`): with the command landed, torn, late in the fabric, late
inside the array, or followed by the loss of some or all of the cache, and by a pause in place of a
death. Either a peer recovers it or it restarts. Then the recoverer is stopped at each step of that
recovery. CI tries every pair of steps, with the manners taking turns; `--thorough` tries every pair
of manners too. Four operations on clones are long, so CI tries two manners at each of their steps, and stops the recoverer after every sixteenth.

## The longest run of the fuzzers

At c7e6e6c five of them
ran for 22 minutes each, and found nothing: 2.3 million runs on records, 1.2 million on a vhost-user
session, 31,705 on `check`, 26,967 on a mount and 1,685 on a replay. The last three are shallow.
