# Packing small versions

## The problem

A guest writes 4 KiB into a MiB after a snapshot, and that version takes a whole block. So a day-old snapshot held 256 bytes for each changed byte,
and a week of 15,000 disks that each touch 1,000 MiB a day would hold 100 TiB.

## The decision

Once a snapshot has sealed a version of up to 64 pages, the [collector](collector.md) copies its pages into a *pack*, a block that up to 256 versions of that file share.
A guest's write is as it was. [The format](../docs/format.md#packs) gains one record and one counter, under the feature `packs`.

Packing is [a merge down](merging-down.md) into a *twin*: a packed version of the same epoch, which ranks just under the original. So it has that merge's steps, and its model.

| Step | If the host dies just after it |
|---|---|
| Raise `packings`, and hide | Nothing has changed. |
| Read each version twice | The same. |
| `open` the pack's own entry, which has epoch 0 | No version lies in it, so the next survey frees it. |
| Write the pack | The same. |
| `open_packed` each twin, and `own` its other runs in order | The original hides the twin, whole or not. So it is garbage, and the pack is unused once that has gone. |
| Hide | The same. |
| `shed` each original that is unchanged, has stayed sealed, and is not pinned by a clone | The original is garbage, and the twin is whole. |
| Hide, and `drop` it | Done. |

- **A block is still in exactly one entry.** A packed version owns nothing. So freeing a deleted file, the regions' bitmaps and the counts needed no change.
- **A pack has no count of its versions.** Only the batch that opens it puts any there, so one that a survey finds unused stays unused. The survey's turns can have a peer's whole batch between them, which `packings` shows.
- **A packed version never changes.** A guest's write goes to a new version, even if no snapshot sees the packed one any more.
- **A MiB's oldest version is never packed.** Deleting the oldest snapshot then merges the next version down into that block, which needs no space and moves only the changed pages.
- **Two packed versions are merged by unpacking the newer,** which is an ordinary fill upwards into a new version of its epoch. Passes that merge and passes that pack take turns, so at most 32 versions, or a 32nd of the file's blocks, are unpacked at once.
  No quota counts those. That merge waits while it would reach the volume's last 2%, or while no snapshot sees the result.
- **A version can now come back,** by way of a pack, even in the same block. A reader of a snapshot took equal versions for proof that nothing had been freed in between, so it now compares `packings` too.
- **A file's first pack needs 16 versions, and later ones two,** and a pass that packs nothing is tried three times. The next snapshot tries again.

## Measured

`./dev bench deletion`: eight hosts, 4,096 changed pages, an array of 1 ms. These are single runs on a busy machine, so trust the counts and not the hours.

| | Before | After | Aim |
|---|---:|---:|---:|
| Space for each changed byte, with the planes' map blocks | 256 | 3.0 | 16 |
| Bytes moved for each changed byte, to delete a snapshot | 3.3 | 3.45 | 10 |
| The same, with the packing before it | 3.3 | 6.9 | 10 |
| A night of 15,000 disks, scaled from eight | 0.5 h | 1.3 h | 2 h |

A write into a hole, or a clone's first into a MiB, still keeps a block. On a large image with few changes the map blocks count most: 2 MiB for each plane of each 25 GiB.
Merging two packed nights of 300 pages left 17 more blocks than before, since each pass of 32 versions gets a pack. Twelve of those were unpacked leftovers, which are now packed too.

The list of a snapshot's changes now shares its leaves with the reads that follow, which by arithmetic halves what `send -i` reads. `info` reads a page's two copies at once.
Neither was measured. The rest of [what stands in the way](leaves-in-use.md#what-stands-in-the-way-of-send--i) is unchanged, and packing adds a plane.

## Other designs

| Design | Why not |
|---|---|
| Change the entry in place | The old block needs an owner between the change and its free, and an entry has room for one block. |
| A pack for each leaf, with its count in that leaf | No survey. But a leaf covers 100 MiB, so 1,000 touched MiB of a 40 GiB disk would share 400 packs, and save 2.5 times where this saves 250. |
| Put small versions into the unused pages of one of them | It needs no free block. But that version may become the guest's own again, and its entry must outlive its epoch's branch. |
| Pack the oldest version too | A clone's first changes would shrink. But each night's deletion would unpack, fill and pack all that the MiB has gathered: by arithmetic 180 bytes for each changed byte, at 30 pages. |
| Versions of 64 KiB | 16 bytes for each changed byte at best, with a second allocator on the guest's path. On [traces of ext4](snapshots.md#other-designs) it saved 4 to 86%. |
| Unpack what no snapshot sees any more | An overwrite would again need no space. But deleting a snapshot would take space. |

## Wrong guesses

- The seal first woke the collector before it wrote the table. The batch then found that the snapshot had not been there when it hid, and shed nothing, so every pack was written twice.
  No test of content could show that. A mutation that stayed green did.
- A packed version that no snapshot sees can be covered by a trim, and nothing then started a collection (seed 93000143). Now that does if the file has no snapshot left.
  If it has one, the pages wait for the next snapshot or deletion: a walk of the map for each such write would cost more than they do.
- **Packing first waited until no merge was left.** Deleting a middle snapshot then unpacked the whole image, filled the volume, and stayed so, since the remaining merges waited for blocks.
  One unreadable page did the same. An independent test found both; five versions in the scenarios had been too few to show it.
- A pack's entry first went leftwards from a member, in its plane. In a full leaf all piled up on one MiB, and each took a plane: 121 for 60 snapshots. It now goes to the leaf's MiB with the fewest entries.
- **Still open:** two packed versions can merge into one of over 64 pages, which keeps its block. So that deletion takes space: 90 MiB, for 40 pages a night in each MiB. Leaving such pairs apart would cost a plane each.
- The exhaustive test of versions knows nothing of packs, and there is no Spin model of unpacking.
