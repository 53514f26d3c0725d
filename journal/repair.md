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
