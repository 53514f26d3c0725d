# Locks across hosts, and data that follows them

**Result.** `fcntl` and `flock` locks exclude across hosts, through one record for each file, and the next holder sees what the
last one wrote. QEMU's own locks stay out of that record, since the leases stand for them. It holds, but for the feature flag,
which is [now part of the format](format-changes.md).

## The problem

`fcntl` and `flock` locks were kept for each host alone, which the documents said and no program could
know. An outside review ran SQLite on several hosts and lost 9 of 255 commits. OpenStack guards its image
cache with such locks. Of the first 19 tests in `tests/filesystem/test_locks.py`, 13 failed on that code.
Two that I expected to fail passed, the shell's lock file and the host that dies in a transaction: there
the writer lease happened to keep the second host out.

Exclusion is the easy half. SQLite keeps its descriptor open for good, and three rules that protect
guests then work against it: the writer lease lasts until close, a reader's map may be 1.5 s old, and
a descriptor is refused once another host has written.

## One record, in a sector that was there

A host enters the *sum* of its processes' locks in one record for each file, by one CAW. The entry names
its incarnation, so a takeover voids it with no scan, and the record names the file's generation, so a
deleted file's locks bind nobody. There is one record and no order between records to get wrong, so there
is no Spin model. These places were considered, and only the last was built:

| Where | Why not |
|---|---|
| The leases: exclusive takes the writer's, shared a reader's | No ranges. SQLite's RESERVED is exclusive while others hold SHARED |
| The rest of the lease record | About 170 bytes are left, and 48 incarnations need 288. Waiters would also race a migration's CAW |
| A new table | An upgraded volume has no room for one |
| An xattr sector | `setxattr` could then fail for a lock, and the other way round |
| **The file's sector in the table of directories** | Only directories used theirs, and the kernel never tells us of a lock on a directory |

It needs no conversion. An older daemon would call the record a damaged bucket, so it is the feature `locks`.

Entries are by range, with a bit for each host, because the case that must fit is many hosts with the same
range. The price is few different ranges: 17 among 3 hosts, and 6 among 48. SQLite needs 3. A program that locks
many separate records gets `ENOLCK`, where it used to get 4,096 locks that excluded nobody elsewhere.

An unlock in the middle of a range needs one entry more, and must not fail. So the record may show more than the
host holds, never less, and the excess is taken out at each heartbeat until that works. The same rule covers a
CAW whose outcome is unknown. It is also why a lock that both widens and weakens takes two CAWs: if one
did both and its reply were lost, the process would believe in an exclusive lock that the record no longer showed.

## Data follows the lock

Before anything leaves the record, the host publishes the file and gives up the writer lease. After a
grant it drops its copy of the map. A descriptor that has asked for a lock is never superseded.

- **Whose changes stop holding the lease?** Only those of descriptors that have asked for a lock. Ending everybody's would be
  simpler, but libvirt locks byte 1 of a running guest's image, and a guest with `locking=off` has only
  its changes to hold its lease.
- **A request for a lock gives the lease up too.** `exec 9>lock; flock 9` truncates first. A waiter that kept
  the lease for that would give `EBUSY` to every other host's `open`.
- **A wrong guess:** I thought that dropping the map was what made the next holder's reads right. In the common
  case it is not needed, since a view is thrown away whenever the lease has changed hands. It matters only if a second
  descriptor keeps the lease, and that case has a scenario of its own.

Commands, counted at the simulated array with real daemons:

| | 83db35a | Now |
|---|---:|---:|
| QEMU takes five bytes, probes five and lets go, on two hosts in turn | 8 | 8 |
| A lock and an unlock | 0 | 3 |
| Lock, read, overwrite, unlock, on two hosts in turn | `EBUSY` | 25 |
| One SQLite commit, on one host | 134 | 193 |

The last row also has whatever else changed between those commits.

Once, by hand, 48 daemons on an array of 200 us all held one shared `flock`. Then a SQLite writer on each made five
commits to one database. None was lost and none timed out. It took 27 s, on a machine with five times as much work as cores.

## QEMU stays out

Its shared one-byte locks and its probes come in a migration's downtime, and the leases already exclude
for them. So they stay in the host's table. At first an exclusive lock of a whole image on one host did not meet
a QEMU on another, and a review had both granted. Now each writes its own record and then reads the other's: the guest takes its lease and reads the
lock record, and the locker enters that record and reads the lease. That adds one read to each lease that QEMU takes, and two to an exclusive lock
that covers byte 101 or 201. Not built:

- *Such a lock takes the writer lease.* Then no other host could unlink or truncate a locked lock file, which programs do.
- *Every writer counts as holding byte 101.* It needs no flag in the lease, but whoever had created a lock file and kept it open would shut every other host out.
- *QEMU's bytes enter the record.* That is two more compare-and-writes on each side of a migration, and only 64 hosts could share a backing file.

A later review was granted a shared and an exclusive lock of byte 100, on two hosts. Now a lease stands for all of QEMU's bytes, which adds no command
to QEMU's path, and an exclusive lock of just one byte that takes no lease is refused. We did not refuse every exclusive range that covers such a byte: programs
lock their first records, and whole files. Nor did we record the locks of every program but QEMU: FUSE does not say which kind of lock
it passes on, so only the program's name could tell, and a QEMU under another name would have paid in its downtime and lost its resumes.

## The bytes that take no lease

For all but guests, the second option below has [since been built](bugs/shared-byte-meets-no-lock.md). A guest that shares only such bytes is invisible to other hosts, so it and a wider exclusive lock are both granted. No guest that reads or writes under
QEMU's locks is exposed, since it has a lease. We looked for a cure again, and did not ship one. The first option was measured on real daemons, by taking
QEMU's locks with ordinary bytes in place of those; the others were only reasoned.

| | As it is | Recorded as ordinary locks |
|---|---:|---:|
| Commands to take a writer's five bytes and let go, on two hosts in turn (median of 21) | 9 | 22 |
| 48 hosts take a backing file's three bytes at once: the slowest, in ms (median and worst of 5, on a very busy machine) | 28 (68) | 23 (45) |
| A resume after an eviction | resumed | **refused** |

We had guessed that 48 hosts would be the obstacle, and they are not.

| Option | Why not |
|---|---|
| Record them as ordinary locks | A recorded lock ends at a fence, so no guest could be resumed. And only 64 hosts could share a backing file |
| Record them as a kind of their own, which a resume enters again | It would work, and is the one to build if anybody needs it. But it is a second kind of entry in the fence, the resume and the restart, with up to 13 more commands in a migration, and the same 64 hosts |
| Record or refuse them unless the program is named as QEMU | A QEMU under another name would lose its resumes, or not start |
| Mark the file for good at its first such lock, and refuse wider exclusive locks from then on | No tool could lock an image that had ever been run |
| Such a lock only reads the record | It closes one order of the two, and the promise would be no stronger |

## Waiting in turn

A waiter polls, and a host that has just unlocked is always first to lock again. So waiters enter
themselves in the record, whose list of hosts is the line. Turns in 10 s of simulated time, each 20 ms long, with
and without the guard `lock_waiters_come_first`, which is the whole of the design that lost:

| | Polling alone | With a line |
|---|---|---|
| 6 hosts: fewest and most turns, and their sum | 2, 145; 492 | 42, 43; 255 |
| 48 hosts | 1, 42; 533 | 6, 7; 308 |
| One writer among five readers: the writer's turns | 1, after the readers had stopped | 102 |

The line halves the rate of a lock that is always wanted, since it lies idle until the next in line looks. We pay that.

The line is only a courtesy, so it can be wrong without harm. A call that cannot wait yields only to a waiter that could have
its lock at once, as if the unlock had handed it over. A call that can wait yields for 2 s at most, because the holder may be its own parent.
Nobody yields to a host that has missed two heartbeats.

A thousand waiters on one host sent 21,670 commands in 4 s. All waiters of a host now share one look every 2 ms.

## What the simulation found

Thirteen seeds of the first 1,600 were refused a lock just after a takeover. I had read a *holder's* slot
again before a refusal, but not that of a host in line, and not for a waiter's first attempt.

## Left open

- The kernel ends a `flock` or an open-file-description lock after `close()` has returned. `LOCK_NB` looks again for
  a quarter of a second. An `fcntl` call does not, because FUSE does not say which kind it is, and SQLite must be refused quickly.
- A shared lock of just one of the bytes 100, 102 to 104, 200 and 202 to 204, if it is a guest's, is seen by other hosts only if its descriptor [has a lease](#the-bytes-that-take-no-lease).
- A lock on a directory can be neither seen nor refused: FUSE's directories have no lock operations, so the kernel grants it by itself.
- Two hosts that hold different ranges cannot write at the same time (P4). The second waits 2 s, and gets `EBUSY`.

## The finer rules

These hold, and are more than a user of [the mount](../docs/filesystem.md#locks) needs.

- Each lock call gives up the lease that the descriptor's changes took, and a descriptor that has asked for a lock never counts as old.
- **An unlock that the array refuses** fails with `EIO`. The lock is gone on this host, and for the others as soon as
  the array allows.
- **A call that waits** looks again within 50 ms, and hosts are served in turn. All waiters of a host share
  500 looks a second. Deadlocks are not detected.
- `close()` does not wait for the end of an open-file-description lock or a `flock`, so unlock first if
  another host will try at once. `LOCK_NB` allows for this, and takes a quarter of a second to fail.
- **Limits give `ENOLCK`.** A file has room for 17 different ranges among 3 hosts, 6 among 48, and 3 among 64, which is
  the most. Neighbouring ranges of one host count as one, and so do equal ranges of many hosts. If there is no room to
  unlock the middle of a range, other hosts see it as locked until there is. On each host, a user other than root has at
  most 1,024 locks and calls. Of QEMU's locks it has 32,768, and like root 4,096 on one file. It can have one file open
  2,048 times and all 16,384 times, and then `open` gives `EAGAIN`. Its calls on a file with many locks take turns.
  Its guests can have 16,384 disks in all, counting those that they have lost or passed on.

QEMU's locks are different, because they are taken in a migration's downtime. They are the shared
locks of exactly one of the bytes 100 to 104 and 200 to 204. `F_GETLK` of just such a byte stays on its own host.
Two of them take a lease, which other hosts see as a shared lock of bytes 100 to 204:

| Byte | Lease |
|---|---|
| 101 | The writer lease, even through a read-only descriptor |
| 201, without 101 | A reader lease. Many hosts can hold one, and no host can write |

A descriptor that was opened under one writer and has locked byte 100, as a migration's target has, is refused byte 101
once a later writer has changed the file. A lock that cannot get its lease fails with `EAGAIN`. On a fenced descriptor these calls
fail with `EIO` too, but a guest may still test and unlock, and lock other bytes beside 101: QEMU aborts if it cannot. A wider lock that covers
these bytes takes no lease, but an exclusive one and a QEMU on another host exclude each other, as on one host. The
other eight take no lease, so they can only be shared: an exclusive lock of just one fails with `ENOLCK`. Other hosts
see a shared one as they see any lock, and the limits above hold for it. A guest's lease stands for its locks. If it has no lease, they
are seen once QEMU has tested for others' locks, or else within a second. If the program may be QEMU, by its name, by byte 100 or by a lease, a fence
does not cost it its resume. That takes these locks again, and is refused while another host stands in the way.
