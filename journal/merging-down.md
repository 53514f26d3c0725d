# Merging the smaller side

**Result.** Deleting a snapshot of scattered small writes moves 3.7 bytes for each changed byte, where it moved 773. This holds for versions that another snapshot seals.
If the deleted snapshot was the image's newest, the old cost remains.

## The problem

A guest writes 4 KiB into a MiB. When the snapshot before that write went, [the collector](collector.md) read the other 1,020 KiB twice and wrote them into the newer block.
A night of 15,000 disks that each touch 1,000 MiB would move 43 TiB.

## The decision

Two versions with the same viewers are merged from the side that has fewer pages to move. Downwards, that is:

| Step | If the host dies just after it |
|---|---|
| Hide: checkpoint, raise `reuse_count`, see no reader lease, outwait older requests | Nothing has changed. |
| Write the newer's pages into the older's block | They may be ruined there. The newer still hides them, and the next holder writes them again. |
| `own` those that the older lacked | Both have the pages. The next holder writes them again. |
| Hide, if any mask has grown | The same. |
| `shed` the newer: its mask becomes empty | It is garbage, and is never filled again while a snapshot sees it. |
| Hide, and `drop` it | Done. |

`spec/snapshot_merge.pml` has these steps under three kinds of reader, a deletion and a first clone. Each of its six guards is needed.
The format gains only the record `shed`, under the feature `merging_down`.

## What each part gained

Four hosts, 2,048 changed pages, an array of 1 ms, on a machine with a load of 80. The counts are exact, and the rates are rough.

| | Bytes moved for each changed byte | Commands for each MiB | MiB back a second |
|---|---:|---:|---:|
| Always upwards | 773 | 17.2 | 325 |
| A first trial, on 12 hosts, with heartbeats' writes in its count | 9.1 | 7.0 | 1,222 |
| This | 3.7 | 3.4 | 1,845 |

The least is 3: two reads that must agree, and one write. The rest is leaves, the journal and the regions' claims.
Those rows had the old pace of seven steps for all hosts, under which that night takes 2.3 hours in place of 12.8. With the array's scheduler and eight hosts it takes 0.5 hours, or 3.6 at 5 ms.
These nights are scaled from single runs of a few seconds. `./dev bench deletion` has the case at 1 ms.
A fill used to read the whole span of each 256 KiB. It now reads only its runs, and gaps of up to two pages. That gains nothing at one page for each MiB, and was not measured by itself.

## What the trial lacked

- **It merged only into a version that had all of the pages.** A clone's oldest version has few, so no clone would have gained. The `own` needs its own hide:
  a reader can have the older's leaf from before it and the newer's from after the `shed`, and would then find the page in neither.
- **It went by "the table has not changed".** A guest that is snapshotted often would then starve the merge. Now one snapshot that sees the newer version must stay from the first hide to the `shed`.
- **A shed version could be filled again,** since it was still the newest that all see. That undid the gain after every crash.
- **Zeros.** A trim of a few pages over a full block needed a new block and a MiB of copying. It now zeroes those pages of the older, and needs no space.

## Other designs

| Design | Why not |
|---|---|
| Drop the newer at once, with no `shed` | A drop must follow a checkpoint in which nobody reads the block, and only an empty mask shows that. |
| Swap the two versions' blocks | They are in two leaves, which a reader loads at different times. |
| Merge a version that the guest may still overwrite | Workers overwrite with no word to the core, so the MiB would be locked for three round trips, and every shortcut recalled. No overwrite waits for a fill today. |
| Seal such a version by a cut of our own | Each overwrite meanwhile would take a new block, and so fail on a full volume. |

The last two are why a backup that takes a snapshot, reads it and deletes it still pays a MiB for each MiB that was touched meanwhile. Keeping that snapshot until the next one is taken avoids it.

## Wrong guesses

- Upward fills seemed to need no first hide. But a shed version becomes the guest's own once its snapshot goes, and is then filled with pages that an old reader lease may still take from it. So every batch with a fill begins with one.
- The test of a first clone against a fill kept passing without its guards, because its one page now went downwards. It has both directions now.
- Random seeds merge down only about twice in a hundred runs. So `thirty_nights_with_crashes_keep_every_snapshot_and_leak_no_block` does it 70 times in each. 60 of those found nothing.

## What is left: space

A changed page still holds a MiB until its snapshot goes, or 256 times its size. Packing sealed versions into shared blocks was not built.
It could use the same steps: copy the pages to where nobody reads, hide, switch the entry, hide, and free. But an entry would need an offset in its block, and a block a count of its entries.
