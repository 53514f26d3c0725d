# Where a handoff's time goes

**Result.** A handoff through an export took 21 commands in series, of which 7 were the hand-over and the claim. None was worth
removing, and a migration that seemed three times slower had measured the test machine's disk. This holds, although the commands
have not been counted again since b3e0802.

## A migration that seemed three times slower

The storage's share of a real migration on an export was 4.6 ms at 9c051e5, and 15 ms later. We suspected the
note on the image, and the flush at a pause. **Both guesses were wrong: the old code is no faster.**

We built both commits and ran them in turn: one loaded QEMU, a volatile cache, 200 us, and two runs of 12
migrations for each cell. Each run's median of hand-over plus claim, in ms, on a busy machine:

| The array's files and the run directories are | 9c051e5 | 207c288 |
|---|---|---|
| on a disk | 17.6, 14.8 | 13.9, 12.6 |
| in RAM | 6.2, 5.9 | 6.4, 5.8 |

With a volatile cache each flush of the simulated array is a real `fdatasync`, so the figure is mostly the test
machine's disk. The 4.6 ms are like our figures in RAM, but where that run kept its files was not recorded. The
note is written only by a guest that has run on after a stop, so not in these migrations, after the first.

## Commands in series

Counted at b3e0802 on an array that takes 40 ms, so that nothing else shows. The image has been written and flushed.

| Step, through vhost-user-blk | Protected cache | Volatile | ms at 200 us, idle (protected) | Guest stopped? |
|---|---|---|---|---|
| `stat` of the path: the directory, the name, the file | 6 | 6 | 2.8 | no |
| `export`: opens the image to check it | 2 | 2 | 2.4 | no |
| QEMU connects: opens it again, and reads the notes | 3 | 3 | 3.1 | no |
| Hand-over: the root's two copies and the lease; flushes | 3 | 6 | 1.4 | yes |
| Claim: read the lease, take it, read the root, read the notes | 4 | 4 | 1.8 | yes |
| The guest's first read, write and flush | 3 | 5 | 2.2 | |
| In all | 21 | 26 | 13.7 | |

Through FUSE it is 17: 8 to open the path, and 9 from the unlock to the first flush.

## The serial drain

Under the fleet's load an image takes 17 ms, and 125 take 2.14 s, against a target of 2 s. `baseline` takes
2.06 s, and its rounds overlap with ours. Eleven of the 21 round trips, and 60% of the time, come before the
guest stops. Nearly all of it is waiting, so four at a time take a quarter as long.

| Option | Would save | Why not built |
|---|---|---|
| Read a file's inode and root together in `stat` | 2 of 21 | it reorders reads that race with a deletion, for a gain that would only just meet the target |
| Read the notes while opening | 1 | the check for a stale target compares both with what it finds later |
| Keep the image open from `export` to the connection | 2 | the holder must be read when QEMU connects, not before |
| Let the kernel cache names | up to 6 | another host may change them |

## A trim through vhost-user-blk

An empty 4 TiB takes 114 ms at 200 us and 125 ms at 1 ms, so the array has next to no part in it. It is 1,025
requests at 0.11 ms, the time to wake the daemon and then the guest, and the benchmark's guest sends one at a
time. A larger limit would not help a Linux guest, which puts under 4 GiB in a request whatever the disk offers.
With blocks mapped, each request that frees some also waits for its journal record, where FUSE's single
request waits once. We did not measure a guest that sends its requests together.
