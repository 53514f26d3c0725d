# A rename that died kept a destroyed bucket from being mended

Errors until an offline repair (P8). Open: D447.

**Found by.** Seed 1099447513 of 8b4356e5, in [a campaign of new seeds](../reviews/seeds-of-0.4.md).

**How it showed.** Every lookup in the root failed with "the name bucket at sector 9728 has a bad checksum". The mender said "a dead host has left two files with one name", and never mended it.

**Cause.** h1 renamed f5 over f2, and crashed after the commit, before the old f2's inode said that it had no name. Only the locked entry in the bucket tells which file won.
That bucket was destroyed 48 ms later, before any host had settled the rename. `with_its_names` then finds two inodes with one name, and refuses to guess.

**What it costs.** No file's data is touched. By reading `plan_names.cc`, an offline repair leaves the name to the file with the lower index, and moves the other to `lost+found` with a message. That may undo the rename. It was not run.

**Fix.** None was tried. The renamed inode would have to say which file it has replaced.

**Test.** That seed shows it in that commit. It was not shown on real processes.
