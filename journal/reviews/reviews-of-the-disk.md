# A review of format 2

The reviewer had written none of it, and read the layout, the journal, the maps, freeing, zeroing, the
conversion, `format` and the repair for faults. No fault was found in the order of a checkpoint's writes, in
replay, or in what a first write waits for. Most were in the conversion, which runs once and has no second chance.

## Found

Each test failed before its fix.

| What | Test |
|---|---|
| With timed fencing an old daemon joined the converted volume | `Conversion.LeavesNoSlotForAnOldJoiner...`, `...NeverBothWin` |
| One bad read of a region left its `zeroed` set (P6), and a run of them left new map blocks marked free (P2) | `Conversion.TakesNoMisreadRegionForDamaged` |
| One unreadable sector of the xattrs stopped the last step for good, and neither program would then repair or mount the volume | `OldTables.AnUnreadableSector...` |
| A wiped lease and inode became an unused place. The next new file took it, and the old one's data was lost | `OldTables.TheWipedRecords...` |
| After a close on a mount, a wiped root page gave size 0 until the lease was released | `WipedRoot.IsRefusedAfterACloseThatKeepsTheLease` |
| A repair could give a file its predecessor's journal records, under its own name | `Repair.SetsAFileAsideIfNothingSays...` |
| A write of a wiped timed volume landed in the new one | `Reformat.OutlastsTheWrites...` |
| A resend that a full thin array refused fenced the host | `Cache.AResendWaitsUntilAThinArrayHasRoom` |

**The old joiner** had been put down to the assumption of timed fencing. But it needs no pause and no late
command, only paths that are down for a while after it has read the superblock. We held the real old daemon's read of
the slots during an upgrade, and it mounted. No wait can be long enough, so the slots have a new magic, and giving it to
them by compare-and-write is now what decides the race. The same daemon then finds no slot.

**Misreads.** Our first fix loaded such a region again. A run of bad reads still beat that, since a host's
patience with a record is only a few reads. The conversion now calls a record damaged only if it reads the same twice.

**The root page.** A reader could instead have waited for the writer whenever it met a blank root. But then
`stat` of a new file would wait for a stalled host. The writer pays: one compare-and-write in a file's first close, and one
miscompare in that release. No write or fsync waits for either.

**The wiped timed volume** cannot be told from a blank LUN, so every format for timed fencing now waits, unless
it is given `--new-lun`. Waiting only under `--force` would have missed the likelier case, a `dd` and then a plain format.

**The resend** could wait for a bounded time and then fence. But a fence loses the very writes that it holds, and
gives every guest EIO, so a full array now counts as an outage. The heartbeat goes on, and `evict` ends the wait.

## What stays

- **Both copies of the last journal pages.** The two copies go out together, so a crash may leave both torn or both
  unwritten, and then nothing was acknowledged. Damage to both after an fsync leaves the very same bytes. Only something
  written after the flush can tell those apart, and an fsync that waited for it would take a second round trip. The next
  page and the next checkpoint are such witnesses, so it takes damage in two places a MiB apart, within about two seconds of a host's death.
- **A sector that becomes unreadable during a conversion**, among the regions, leases, roots or old map blocks, stops it until the array
  reads it again. One that is so beforehand is refused while the old repair can still run. This is from reading.
- **Wiped buckets and xattrs of format 1** become unused records. Nothing in that format says that they were written.

## Also tried

The real old program aged three volumes of 2 GiB and 200 TiB from three hosts, with trims, deletes and open orphans, and
was killed with 87, 32 and 0 blocks still to be freed. After `evict` and `upgrade` every byte was right and `check` found nothing.
A full one was refused with its need, and the old program went on using it.

## Tests that were changed

"Red" is without the guard, on seeds 1 to 8, and on the promise that the mutation names.

| Change | As strict? |
|---|---|
| `damage.cc`: five wiped cases expect `damaged_record` | Stricter. The old expectations live on as the `Unused...` cases. |
| `WipedMapBlock` expects no loss | Stricter. `WipedLeafPage` has the old loss. |
| `half_a_replay_...` skips two more writes | Yes. Red on 8 of 8. |
| `hold_next_record` holds both copies | Yes: its three mutations are red on 8 of 8. |
| `a_map_block_is_not_reused...` runs `check`, and holds a fifth record | Stricter. **Tightened**: it did not assert that a record was held at all. |
| Journal sizes in pages | Yes. The journals take as many appends as before. A page holds more records, but the scenarios that fill a journal still do. |
| `FenceWatcher`: durability by each command | Yes. It is the old rule, and now follows a cache that is switched. |
| `FenceWatcher`: names after a repair | **Wider than its reason**: any tool's write to a slot excused its name, and there were two such excuses. **Narrowed** to one, for a slot that is no longer live. |
| `region_has_one_owner` names another scenario | Stricter. Red on 8 of 8; the old one gave P6 on six. |
| `claims_wait_for_replay` had three seeds to go red in | **Looser**, and needless: red on 8 of 8. It has one again. |
| `map_blocks_freed_in_new_tenure` | Yes. The same run, red on 8 of 8. |
| `ConversionCutOff` cuts at 1 in 61 of the identical writes | Yes. Each is one atomic command on a sector of its own, and the step is run again from its start. |
| `ConversionCutOff` ran 2 of its 12 cases under sanitizers | **Looser**. All run again: side by side, each takes under 2 s in a release build, and 22 to 145 s under AddressSanitizer on a busy machine. |
| Zeroing tests: `unmap_only_whole_granules` and the one-command test | Yes. That guard's code is gone, its test still runs, and the other now tests `unmap`. `qualify`'s lying array lies about WRITE SAME instead. |
| The fuzzers' saved inputs | They choose records and fields by position, so nothing says that they still reach their faults. `FoundByFuzzing.*` now has all three. |

The reviewer's own changes, for someone else to check: `Cache.WritesThatCannotBeResentFence` refuses with a medium error
and no longer for want of space. `conversion_fences_hosts` is now shown by an overtaken conversion, since closed slots keep a
joiner out without it. Five tests with timed fencing format with `--new-lun`, so their timing is as it was.
