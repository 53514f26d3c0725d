# What a repair may decide

**Result.** A repair believes inodes and map pages, and rebuilds everything else from them. It never guesses who owns a block that
two files claim: the operator must say. This holds.

**The problem.** After damage, some records must be believed over others, and a wrong choice gives one
guest another's data, or silently gives it zeros. None of this was measured; it is a matter of which
failure is worse.

**Inodes and map pages are the truth.** Bitmaps, buckets and counters can be rebuilt from them, and not the
other way round. So the repair does not work through the check's findings one by one. It computes what every
derived record should be and writes those that differ, which also makes it safe to run twice.

**Two claimants of a block.**

1. *Give each a copy*, as e2fsck does. No data is lost, but one tenant is handed the other's.
2. *Prefer the newer map, or the live entry over the discarded.* A guess: either may have written last.
3. *Repair the rest and leave the overlap.* If the block is one file's data and another's map, mending the
   map would overwrite the data.
4. *Refuse, until the operator names who loses it.* Chosen.

**A file with a lost page is moved to lost+found**, because under its own name it would boot with holes in
it. The move is written before the page is healed, so that an interrupted repair cannot forget.

**Dead hosts.** Requiring a clean unmount would be simpler, but a damaged slot or superblock is exactly
what prevents one. So the repair fences and applies journals itself. A flag in the superblock keeps
mounts out: a host registers before it reads the superblock, so it either sees the flag or is preempted.

**Not done.** A file whose root page is lost in both copies could get most of its data back from its leaves,
which carry its id. They do not record which part of the file their map block covers, so this needs a
change of format.

## The corner cases

No host can mount from the repair's first write to its last. If it is interrupted, run it again.
It refuses if the volume has been grown, upgraded or given another verdict on draining since it began.
A second repair ends one that is still running. If they end each other, run one again.

It refuses a superblock that most of the records in the volume's tables do not belong to, such as one from the wrong backup.
So it does if all the host slots are another volume's. If the slots and the superblock's copy are all lost, it searches the first
140 GiB of the LUN, and refuses at any record of another volume. Give `--trust-superblock` only if sector 0 is surely of the LUN's last format.

Until the repair, a restored sector 0 that has lost a setting also lets no daemon restart, and `grow`, `upgrade` and `qualify --record-in` refuse it.

Inodes and map pages are the truth, and everything else is rebuilt from them:

| destroyed | outcome |
|---|---|
| the superblock, or its copy | restored from the other. They are in the first and the second MiB, and with both gone a repair cannot start: keep a copy of sector 0 with your backups, and repair before you mount. If the copy is older than a `grow`, the repair takes in the rest of the LUN. Copy it anew after `format`. If it is older than an `upgrade` or a `qualify --record-in`, no host mounts by it, and the repair brings back the later deadlines from their note. It also brings back the features that the slots show, and drops a verdict on draining that only one of the two has: repeat `qualify --record-in` |
| a host slot | rewritten; its journal is found without the tail, and applied. Likewise a slot that is older than its journal. A file is set aside if its writer had that slot and its journal may have been wiped: if it has left no page, or nothing intact lies before its first one, or at the start of the ring. A restarted daemon's journal often looks like that. No lease keeps it as a reader |
| a region | rebuilt from the maps. Beyond the end of the volume it is no damage: `grow` writes over it |
| a lease | rewritten; the file keeps its name and its data, but is set aside if only a journal has that data and it may be an earlier file's, if a dead host's journal is damaged too, or if an older atsfs may have skipped its records, as it may if any block has leaked, or if the volume has not been upgraded since 0.2 |
| a plane's header or leaf, both copies | its versions are dropped, and the file is set aside. Every other version keeps its mask |
| any data of a clone's origin | the clone is set aside too. It goes on reading from what is left of the origin, and a deleted template stays for it |
| a root page that no file uses | cleared. `check` reports it if both copies are bad: until the repair, a new file may get that place, give EIO, and keep its host from being taken over |
| a root page, both copies | `stat` and opening the file fail until then; it becomes empty. Its blocks, and any others that no map names, are kept in the order in which they lie on the LUN, as `/lost+found/N-unclaimed-blocks`. Delete that to get the space back |

**A file that may have lost data never keeps its name.** It is set aside as `/lost+found/NUMBER-NAME`,
so that nobody boots it unawares. (That name gains a `+`, and after three a number, if it is taken by anything but a directory that only root can use. If the file table has no room for the directory, the file becomes `/lost+found-NUMBER-NAME`, owned by root and closed to others.) An export from before the repair lets no new guest in while it lies there. `atsfs resume` refuses a guest that had it open, and one whose lease was rewritten. Look at it, and move it back or delete it.

Zeros count as damage, like any other wrong bytes. Whatever needs a damaged record that has not been mended
fails with EIO, and `atsfs ls` marks the file and exits with 1. A file whose inode is damaged has
lost its name, and is listed in its directory as `atsfs-damaged-file-NUMBER`, so that backups report an error.
A damaged region belongs to no file, and only `check` finds it.

A file that has lost only its inode has all its data. So although it is set aside, its guest can be resumed. An empty one is dropped.
If the lease is lost too, a file that had been deleted can turn up in `/lost+found`, with its size and no data.
