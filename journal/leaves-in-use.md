# A list of the leaves in use

**Result.** A file keeps a bit for each wide leaf, which says whether any plane has an entry there. Nobody reads the other leaves.

## The problem

A wide leaf covers 100 MiB, and leaves are born 16 at a time and were read 8 at a time, in both copies and in every plane. On an aged 4 TiB with 1,500 scattered pages
written on each of seven days, 3.6% of the leaves had an entry, and 44% existed. So a cold read, `snapshot list`, `info` and `send -i` each paid for the image's size.

## The decision

Up to three pages in the index blocks hold the bits, under the feature `leaf_use`. One rule keeps them true of the disk at every instant, so the journal knows nothing of them.

| Step | If the host dies just after it |
|---|---|
| A record changes a leaf, and its bit is set in memory | The replay applies the record, and so sets the bit. |
| The checkpoint writes one copy of the list | The copies differ. Whoever next changes a leaf writes both first. |
| It writes the other copy | A bit is set for an empty leaf, which costs a read. |
| It writes the leaves, and the root, which counts the list's pages | A new page that the root does not count is made again. |
| The collector's walk finds a leaf empty in every plane, and written | Nothing has changed. |
| A checkpoint writes the list without that bit | Either copy is true. |

- **A leaf whose bit is clear is written without being read.** Its version must still pass the one on the disk, or a lost write of one copy would bring the empty leaf back. So the list has the highest version of any leaf that it has given up.
- **A lost list costs only time.** It is made again with a bit for every leaf that exists, as for a file from before the upgrade. The collector's next walk clears those that are empty.
- **`check` reads every leaf all the same,** and reports one that the list hides. A repair gives the list up whenever it touches a plane.
- A leaf that a pass has just emptied keeps its bit until the next deletion, since it has not been written yet.

Two changes need no format. A load reads only from the first to the last leaf that it lacks. And the walks of `list`, `diff` and `info` keep many leaves under way.

## Measured

`./dev bench large-week` has these cases.

## What stands in the way of `send -i`

It reads all seven planes of each changed leaf in both copies, and plane 0. It does that twice: once to list the changes, and once for the data. The least is one leaf and one page.

| Next step | Would leave, by arithmetic |
|---|---:|
| One view for the list and the data | half |
| The newest epoch of each plane's leaf, so that only one plane is read | 3 to 5 bytes for each byte sent |

The second needs a page for each plane and stretch, and belongs with the packing of sparse versions, which changes the leaves anyway.

## Other designs

| Design | Why not |
|---|---|
| Read a page's second copy only if the first is bad | An array may lose a write of one copy. The first is then intact and old, and only the second shows that. It needs each leaf's version in an index. |
| That index: a page for each plane and stretch, with versions and epochs | By arithmetic a cold read would pay 2.3 more commands for it, and every checkpoint one more page for each leaf. |
| A Bloom filter in the 766 spare bytes of each header | No new page. But by arithmetic it reads 2.7 times as many leaves here, and is full at 10,000. |
| A list that is written once, as each snapshot is sealed | It would never change, but says nothing of the present epoch, which cold reads, `list` and the collector need. |
| Let a replay throw the list away | Simpler by a few lines. But a planned restart is a replay, and each would cost a walk of every leaf. |
| Write the list with the leaves, and not before them | It saves two round trips in a checkpoint that sets a bit. But a replay that finds the lease destroyed writes nothing, and would leave a leaf hidden. |

## Emptiness

A flattening now gives no block to a MiB that reads as zeros, so a clone of a preallocated disk stays thin. It still reads that MiB, and so does `send`.
To skip it they would need a mark in the map for "reserved and never written", and then a first write there needs a journal record, which it does not today. That was not built.

`status` and `du` read 16 leaves of each plane to look for a qcow2 header. They now read one.
