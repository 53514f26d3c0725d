# UNMAP is advice

**Result.** An array may ignore an UNMAP, so blocks are zeroed only by WRITE SAME or by writes, and UNMAP only gives space back.
With one UNMAP in ten dropped, new blocks that showed old data fell from 76 of 800 to none. It holds, but for its last paragraph:
the conversion from format 1 [is gone](format-changes.md).

## The problem

A new block must read as zeros (P6). We zeroed by UNMAP wherever the LUN reported LBPRZ=1, and had read that bit as
"sectors read as zeros after UNMAP". It says less: sectors *that are unmapped* read as zeros. SBC lets a target make no
change for any sector that an UNMAP names, and tells initiators not to rely on what follows. Our SAN ignored only parts of a
granule, which the code avoided, so no test could fail.

With a proxy that dropped one UNMAP in ten, at 83db35a, 76 of 800 new blocks showed a deleted file's data, and a
`FALLOC_FL_ZERO_RANGE` left the old bytes. Now it is 0 of 800.

## What SBC promises for WRITE SAME

From SBC-4's clauses on unmapping (4.7.3.4.4, and the table of what an unmapped sector reads as):

- With the unmap bit, the target either unmaps a sector or writes it. It may unmap only if later reads still return the
  pattern. That holds for LBPRZ=0 too, and for any alignment.
- So the command may be as slow as writing, and may then be refused for want of space.
- A longer one than MAXIMUM WRITE SAME LENGTH is rejected, and a limit of 0 means only that none is stated. WSNZ concerns a
  length of zero, which we never send.

## The options

| | Why not |
|---|---|
| UNMAP, then GET LBA STATUS or a read | A round trip more, or every byte read. Not built. |
| WRITE SAME with the bit wherever it is offered | The standard allows it. But LIO passes such a command to the same routine as UNMAP, which only discards, and Linux's own disk driver wants LBPRZ=1 before it sets the bit. A wrong answer outweighs some space. |
| WRITE SAME, with the bit only under LBPRZ=1, and no UNMAP at all | An array that offers only UNMAP would never get space back, which it did before. |
| **That, and UNMAP as advice where the bit is not used** | Chosen. Unmapped blocks stay dirty. Thin arrays with LBPRZ=0 now get their space back too. |

## What it costs

Zeroing commands for one host on the simulated array, counted by it. The machine was busy, so there are no times.

| | Before: UNMAP | WRITE SAME with the bit | An array without the bit |
|---|---|---|---|
| Format 200 TiB | 3 | 7 | 81 |
| 32,768 first writes in a row | 35 | 140 | 4,396 |
| Delete those 32 GiB | 34 | 130 | 34 UNMAPs |
| 7,800 first writes, in regions of 8 blocks | 989 | 989 | 989 |
| Delete every other block of those | 977 | 3,901 | 977 UNMAPs |
| 3,800 first writes into the gaps | 3 | 13 | 3,705 |
| First writes that waited for a zeroed block | 0 | 0 | 0 |

WRITE SAME takes one extent, where UNMAP took 255, so the worst case is a command for each block. Those go 16 at a time in the
background lane. A command covers up to 256 MiB where the array states such a limit and offers the bit, and 16 MiB otherwise.
The array's files shrank by the same 128 MiB after the large delete in all three columns.

The worst case is real. Sixteen images grew side by side, in regions of 1 GiB and on an array that takes 1 ms, and then eight
were deleted: 7,500 blocks took 121 UNMAPs before, and take 7,315 WRITE SAMEs now. Sixteen writers then filled the gaps at
over 5,000 first writes a second, on a busy machine, and none waited for a zeroed block.

## Rejections

One rejected WRITE SAME used to mean plain writes until the next mount, while the pool went on zeroing whole regions as if
that were cheap. Now the command is halved down to 1 MiB, then loses the bit, and only then becomes writes. The pool is
told, and the next login starts from the top. READ and WRITE are halved likewise, which also covers a limit that is
not stated, or that falls while we are logged in.

## What went wrong on the way

The first advisory UNMAP covered all dirty blocks of a region, as zeroing does. Two seeds in 1,000 with slow zeroing broke P9:
one deleted block made a region's thousand never-used blocks busy for 3 s, and the pool ran dry. It now covers only what
was freed, and 16 blocks at a time in a region of the pool.

Regions that an older version released as zeroed cannot be believed, so `atsfs upgrade` clears that flag. What an ignored
UNMAP has already exposed inside a file cannot be found afterwards.
