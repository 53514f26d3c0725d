# A journal of whole pages, in two places

**Result.** Each write of the journal has a 4 KiB page of its own, whose two copies go out together to places a MiB or more apart.
A ruined physical sector or a lost MiB then loses nothing, for 1 to 3% at the p99. It holds, but for what it says of upgraded
volumes: the conversion from format 1 [is gone](format-changes.md).

## The problem

A journal record was a 512-byte sector with its copy in the next one, so four records and all their
copies shared a 4 KiB physical sector. An outside review put garbage into the physical sector that
the next record was going to. Three synced writes read as zeros after the takeover, and `check` was
content. Our own array could not show it, because its garbage was 512 bytes wide.

Two scenarios now do, and both broke P1 on the old journal:
`garbage_under_every_journal_write_costs_nothing_acknowledged`, with 16 or more writes in flight, and
`a_lost_mebibyte_of_the_journals_costs_nothing`.

## Options

1. **Move the second copy, and keep the sectors.** Not enough: one append then endangers the older
   neighbours of both copies at once. Not built.
2. **Strided sectors.** Put successive records in different physical sectors, with a different stride
   for each copy, so that no set of writes in flight is the neighbour of both copies of one record. It
   keeps the capacity, and costs two commands and 1 KiB. But "in flight" includes all that a volatile
   cache holds, which we do not bound; a neighbour that was ruined stays ruined, and has one copy from
   then on; and each write makes a 512e array read first. Rejected on paper.
3. **Whole pages, both copies in one command.** A write can ruin only itself. But both copies share a
   MiB, so its loss could at best be reported, by markers that nothing rewrites, and the takeover
   would then wait for an offline repair. Only its cost was built.
4. **Whole pages, two commands sent together, the copies a MiB or more apart.** A lost MiB costs
   nothing. We chose this.

## Numbers

One host extends 256 images at random moments, on the simulated array, where a command takes 100 to
300 us. Each write costs one record, as a first write does, but needs no zeroed block. Times are
virtual, so they leave out the processor's cost of the second command, which we have not measured.
[journal-pages.patch](patches/journal-pages.patch), against 6703402, has the scenario and the variants. The
rows for sectors are the same scenario on 83db35a.

A write and its fsync, 1,000 times a second. The second p99 is with a further delay on every command,
exponential with a mean of 100 us:

| | commands | bytes | p50, us | p99, us | p99 with delays |
|---|---:|---:|---:|---:|---:|
| sectors, as before | 1 | 1,024 | 433 | 579 | 1,163 |
| pages, one command | 1 | 8,192 | 434 | 579 | 1,164 |
| pages, two commands | 2 | 8,192 | 451 | 583 | 1,199 |

So the second command costs 1 to 3% at the p99, for being one more to wait for, and no round trip.

Writes with no fsync, 300,000 times a second. Records share pages then, since only 16 appends are in
flight. Commands and bytes are the journal's, for each write:

| | journal | in flight when half full | commands | bytes | p99, us | checkpoints a second |
|---|---:|---:|---:|---:|---:|---:|
| sectors, as before | 8 MiB | 16 | 0.27 | 280 | 320 | 19 |
| pages, one command | 64 MiB | 4 | 0.22 | 1,807 | 351 | 16 |
| pages | 64 MiB | 16 | 0.46 | 1,872 | 331 | 16 |
| **pages** | 64 MiB | **4** | 0.39 | 1,585 | 384 | 14 |
| pages | 64 MiB | 2 | 0.38 | 1,558 | 443 | 13 |
| pages | 8 MiB | 16 | 0.28 | 1,165 | 6,460 | 82 |
| **pages** | 8 MiB | **4** | 0.19 | 777 | 417 | 55 |
| pages | 8 MiB | 2 | 0.17 | 702 | 481 | 49 |

A page holds 122 records where a sector held 13, but a lone record takes a whole one. So a new
volume of 2 TiB or more gets 64 MiB for each host, which is the same 8,192 appends as before. An
upgraded volume cannot move its tables, and has 1,023 pages in its 8 MiB. At full speed it ran out of
room and collapsed, until a journal that is half full kept only four appends in flight.

The price is bytes. It is worst in between: at 50,000 a second few records share a page, and each
write cost 7,132 bytes of journal where it had cost 1,010, with a p99 of 368 us against 299. If that
matters on a real link, the cure is fewer appends in flight, which is one constant and no change of format.

Replay used to read the whole ring. It now stops a little over a MiB past the last page that it has
found, which is far enough to see past a MiB that is lost in both copies.

## What else wide sectors broke

Garbage in the simulated array now covers whole physical sectors, one or all of those being written.

- **Root pages and leaves** were already whole, aligned pages. Nothing broke.
- **Tables of one-sector records** have eight to a physical sector. Hosts change them only by
  compare-and-write, and [we assume](../docs/array-freedoms.md) that this harms no neighbour. A page for
  each would take eight times the room, and the slot table is read every second. But `check --repair`
  used plain writes, and a torn one ruined a healthy file's inode. It now uses compare-and-write too.
- **The superblock's copy** was at sector 64, and the first MiB is the one that stray tools overwrite.
  With both gone no repair could start, and a mount advised `atsfs format`. The copy is now at sector
  2,048, and a repair brings back a volume whose whole first MiB is zeros, with a dead host's synced write.
- **An alignment offset** would make every page straddle two physical sectors. Such a LUN is refused.

## A wrong guess

We believed that losing both copies of a synced page was reported, because later pages say how far
the journal was durable. The test for it failed: only a checkpoint moved that mark, and an fsync did
not. It does now. The loss of both copies of the very last pages still looks like the end.
