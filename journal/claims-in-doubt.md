# Claims in doubt, and writes that are not over

**Result.** A claim is in doubt from the moment that it is sent, and a lease is given up by one function, after a flush of
whatever was written. A write that waits for space holds no range meanwhile. This holds.

Two classes of bug kept coming back, each time fixed where it was met. This is the attempt to close
the classes.

## A claim may have won

**The problem.** A compare-and-write can fail, or miscompare after a resend, and yet have won. If the
reads that would tell also fail, the disk names this host as an owner while the host believes that it
holds nothing. Peers then wait for as long as that incarnation lives. The first review found this for
leases, regions and inodes, and each got a rule of its own: a flag, two background loops, and three
ways to take a host's name off a lease.

Reading those side by side showed two more cases, and a scenario confirmed each: a release that won
unseen as "stay a reader", and a claim that won behind a miscompare. Both came from asking *which
failure* proves that a claim lost.

| Option | Verdict |
|---|---|
| Never return while the outcome is unknown: read until the array answers | No doubt anywhere above `claim/`. But one unreadable sector would hang a request, an unmount and every request queued behind it, for ever. Not built. |
| Fence the host whenever an outcome is unknown | Simple and safe, but six failed reads of one sector would cost a host its 125 guests. Not built. |
| `Claim` undoes its own write in the background | It cannot know what to undo: peers change a lease or a bucket while we own part of it. |
| **Doubt from the send, and one way to withdraw** | Chosen. |

So no failure proves anything. A lease is in doubt from the moment that a claim is sent until one is
seen to win. `Lease::withdraw` is the only code that gives a lease up, and it removes whatever the record
shows beyond what the host means to keep. Regions and name locks share `claim/doubts.h`. The cost is
one more read after a race that was lost and then refused.

Leases do not use `Doubts`, because the checkpointer already visits each image to release what a
dropped handle held, and two retry loops on one lease would have to exclude each other.

## A write that has returned is not over

**The problem.** The device sends every unflushed write again when a path comes back. An error path that
gave up a lease without a flush could therefore overwrite the next owner's data.

The review's fix was a flush on each error path, and it wondered about a flush in every release. That
would add a round trip to every handoff on a volatile cache, mostly for nothing. Instead all of an
image's data commands now go through `BlockIo`, which notes that a change has returned, failed or not.
The release's checkpoint asks it. No caller has anything to remember, and a release with nothing to flush
costs what it did. A region's zeroing and a replay each have a single writer, which flushes for itself.

## A wait for space holds nothing

**The problem.** The independent check saw reads of a healthy host's own image take 157 s. A first
write held its range while it waited for a dead host's regions, a discard queued behind it, and reads
behind the discard. The simulation excused every delay when space was scarce; it no longer excuses a read.

| Option | Verdict |
|---|---|
| Say so in P9 | It would have been true, and useless: trimming is what a guest does when space is short. |
| Start the whole write again after the wait | A reader could see this write, then a later one, then this one again. |
| Map every block first, and then write | It costs every write a second pass, for a case that is rare. |
| **Write the pieces that have blocks, let go, wait, write the rest** | Chosen. It looks like a short write and its continuation, and the usual path is unchanged. |

That was not all of it. The stricter simulation then found, in one seed of 1.3 million, a read behind a
handoff behind such a write. We could have excused it, since P9 had just been reworded to. Instead a
release now waits for changes while reads go on, and stops reads only after that.

The kernel's inode lock still orders a truncate or an fallocate behind such a write on the mount.
docs/reference.md says so.
