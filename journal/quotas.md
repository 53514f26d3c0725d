# Quotas with no ledger, and protection in the lease

## The problem

One `fallocate` took a volume of 10 TiB in 19 s, and then every other customer's guest froze. A quota must hold across hosts that share
only the LUN, and must add no round trip to a write.

## Options

None but the last was built. The figures are arithmetic.

| Option | Against it |
|---|---|
| A quota on files' sizes | It is no longer thin, and snapshots would be free. |
| A counter for each directory, changed with each journal record | A replay, a repair, a delete and a rename would each have to keep it true. |
| A counter that only rises, and a count when it reaches the quota | It needs the count anyway. A count must not forgive growth that no checkpoint shows yet, which takes a wait before each refusal. |
| Every host counts every few seconds | 15,000 pairs of host and tenant, with 100 files each, are 75,000 reads a second even at one count a minute. |
| **A host counts when it has spent half a credit** | It can overshoot by two credits a host. |

Counting costs about three reads a file for each 512 MiB that a host adds, so an idle tenant costs nothing. Nothing is stored, so no crash,
takeover or repair can make it wrong. A peer sees only what a root page shows, so a host checkpoints the files that it has grown before it counts.
Without that, two hosts could each miss all of the other's growth since its last checkpoint.

A refusal always rests on a count that began after the request came. So a write just after a delete succeeds. Refused guests on sockets
ask again and again, so after a count that finds no room the next one waits four times as long as that took.

`ENOSPC` was chosen over `EDQUOT` because QEMU's default policy pauses a guest only for the first. XFS does the same for its project quotas.

A volume with no quota and no limit on a directory should pay nothing. So the root directory gets an attribute before the first of those is
set, and until then a busy host reads only that, once in two seconds.

## Protection

A flag in the inode would race with a writer, whose claim is a compare-and-write of the lease. In the lease, the claim itself sees it. A delete
and a rename over the file take the lease too, so they needed no code. Only a rename of the file itself reads the flag apart, and a race there
changes no content.
