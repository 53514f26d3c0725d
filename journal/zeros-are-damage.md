# Zeros are damage

**Result.** Zeros are never a valid record or leaf: `format` writes empty records, and a checkpoint writes empty leaves before the
root names them. A wiped MiB of metadata then never reads as holes or as missing files. It holds, but for
[the conversion](#the-conversion) from format 1, which [is gone](format-changes.md).

## The problem

Format 1 let zeros stand for an empty record, so that a leaf needed no allocation and `format` wrote
little. But zeros are also what an array returns for an extent that it has dropped, and what a stray
`dd` writes. Both copies of 128 leaves shared one MiB. A reviewer zeroed it: 125 GiB read as holes,
and `atsfs cp` made an empty backup and exited with 0.

To see how far that went we wrote `tests/check/wiped_mebibyte_test.cc`, which zeroes each MiB of
metadata in turn: unmounted, under mounted hosts, and before a replay. On the old code it found holes
for data, a size of 0, names and xattrs that "do not exist", short listings, and a file's index given
to a new file.

## Leaves

A leaf that was written must be told from one that was not, by something outside both of its copies.
The root page had 867 bytes to spare, and 64 TiB has 67,109 leaves. The options were weighed on paper,
and only the last was built.

| Option | Written for a first touch, in each copy | Against it |
|---|---|---|
| A bit for each leaf, in the root | 4 KiB | needs 8,389 bytes |
| An index page in each map block | 8 KiB | a third kind of page, three ordered phases in a checkpoint, two more reads for a cold leaf |
| Fill a new map block with empty leaves | 1 MiB | a sparse file pays 2 MiB of writes at its close |
| One high-water mark in the root | up to 1 MiB | the same, for a write far out |
| **A bit for each 16 leaves, and fill those** | 64 KiB, one command | 526 bytes of the root, which leaves 337 |

The earlier review had given up because a bit in the root could reach the disk without its leaf. The
cure is order: a checkpoint first writes the new groups as empty leaves, in both copies, and only then
the changed leaves and the root, as it always did. That is two more writes and two more flushes, once
for each 16 GiB, and none of it is on a guest's path.

No journal record was needed. The first record that changes an entry of a group makes the group, in a
replay as on a running host. The place of a group that the root does not name is never read, so whatever
a crash left there does not matter.

The two copies are now in two blocks, each with one copy of 256 leaves. A file that reaches past
256 MiB therefore takes 2 MiB of map and not 1; a large one takes what it took. The two blocks are two
records, so a full volume or a crash can leave one of them. That is allowed, and cheaper than a rule that
both must be at hand: the stretch has no leaves until it has both.

## Leases, inodes, buckets and xattrs

We began on cross-checks: a name that leads to a blank inode is damage, an index is free only if its root
is blank too, an inode says which of its xattr sectors are written. That was three special cases before
the buckets had one. So the mechanism changed: `format` writes an empty record in every place, and zeros
fail the checksum like anything else. All the code for garbled records then applied as it stood.

The price is 232 MiB of writes in a `format` with the full 65,536 files, and 475,000 compare-and-writes in
the upgrade of such a volume. A plain write would be quicker there, but could tear the records beside it.

Root pages stay blank until they are written, since that table is 512 MiB and
[the lease vouches for them](wiped-root.md).

## `stat`, and deleting

The kernel looks a name up before it unlinks it, and a lookup carries attributes. So a lookup of a file
with no root page must succeed, with a size that means nothing. But the mount lets the kernel cache no
attributes, so every `stat` asks again, and that request fails.

A listing used to leave out a file whose inode was damaged, so as not to hide its neighbours. To `rsync
--delete` that is a deleted file. Our first cure was to fail the listing, and an old test rightly objected:
damage must fail only the file that it concerns. Now the file is listed under a stand-in name, whose `stat` fails.

## The conversion

Shuffling the halves of two old blocks in place would need no space, but most files have only one. So the
leaves are copied to new blocks, and one copy of the root names those while the other still names the old
ones. The bitmaps are corrected from that pair, and only then does the second copy go. No step has to know
how far it had come. A map that has fewer blocks than its root counts is marked `damaged`, or the
conversion would turn wiped leaves into sound holes.

## Wrong guesses

- That the repair needed no change. Once `check` reported a root with one copy of zeros, it showed that an
  interrupted repair could set `has_root` for a page that it had written only once.
- That the old mutations would go on failing. With one copy in each block, reusing a map block too early
  loses one copy and no reader notices. Its scenario now looks for that copy.

## What zeros can still do

- A line of `atsfs events` vanishes without a word.
- A bucket or an xattr record that was wiped in format 1 becomes an unused one in the upgrade. `check` finds a lost name as before.
- Image data has no checksums.
