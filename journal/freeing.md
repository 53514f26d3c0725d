# The file is its own free list

**Result.** A discarded block stays in its file's map, flagged, until one journal record frees it. So freeing needs no list and no
space, and a replay cannot free a block twice. This holds.

## The problem

After migrations an image's blocks lie in regions that belong to anyone. A free must happen exactly
once: replayed after the block was reused, it gives one block to two files. And it must work on a
full volume. This was decided on paper, before there was code to measure.

## Options

1. **A durable list for each host**, as we first meant to have. A discard moves blocks from the map
   to the list, and a later record from the list to the region. The list needs space set aside, has
   to outlive its host's slot, and needs its own claim, adoption, checkpoint and replay. Deleting a
   4 TiB image copies 16 MiB of block numbers before anything is freed.
2. **Clear the bit by compare-and-write, without owning the region.** No waiting for an owner. But
   after a crash nobody can tell whether the clear landed, so each region would need markers of the
   frees in progress, and its owner's replay would have to merge with them.
3. **Flag the entry where it is.** The map is the list and the lease is its claim. One record, with a
   file half and a region half, turns the entry into a hole and clears the bit.

We chose 3. It adds one bit to a map entry and no new kind of object, and it needs no space.

## What it costs

- A write to an entry that is discarded and not yet freed has nowhere to put the old block. It
  zeroes the block, flushes, and reuses it: three commands in series instead of one.
- A lease is sometimes needed only for tidying. A handoff must not wait for that, so the lease is
  released and later borrowed in short turns. If the borrower stalls in one, that image waits for
  the takeover.
- A map block is freed only with its file: 1 MiB for each 125 GiB of address space ever touched.

## Wrong guesses

- We thought that map blocks could be freed like data. But earlier records of the same tenure name
  leaves inside them, and a replay would write those leaves into the block's next owner. So they are
  freed in a fresh tenure.
- We thought that ENOSPC could be decided from the last heartbeat. A delete on one host and a write
  on another straight after would then be refused. A delete now waits until its host's slot says
  `tidying`, which costs one compare-and-write when the flag was down.
- We thought that the tidier could wait for a pause in the trims: each one started its delay of an
  eighth of a heartbeat afresh. At twenty a second there is no pause, and nothing was ever freed.
  Dropping the delay would buy a checkpoint and a compare-and-write for every trim, so it stays, with
  a limit of one heartbeat. `steady_trims_share_their_frees` holds the price to one turn in that time.
- We thought that this limit was the whole cure. With it, a program that opened, trimmed and closed
  a file every 50 ms still starved a peer, since the tidier gave way to every release. It must give
  way to a migration's, so it does three times in a row, and then holds a release for one batch.

## Finer rules

- A write to a discarded entry zeroes its block, and revives it in place.
- A block that is discarded in pieces is noted in memory. When the last piece has gone it is read, and discarded if it is all zeros.
  That needs the file to stay open on one daemon, with at most 1,024 of its blocks half done.
- The tidier waits for a pause in a file's trims, for one heartbeat at most. It gives way to a release. After three turns in a row
  have been cut short, the next release waits for one batch of frees.
- A lease is never kept just to tidy. It is released with `tidy_due`, and taken again for short turns marked `background`.
