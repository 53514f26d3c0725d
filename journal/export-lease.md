# When an export holds the lease, and when its guest may go on

vhost-user has no locks, and no word for "I am migrating". These choices were made by argument and
then tested with real guests (`tests/guests/`); none was a matter of speed, so there are no numbers.

## When to let go

A pause, a reset and a switchover all look the same: QEMU stops the rings.

| option | why not |
|---|---|
| at every stop | a paused guest could lose its disk to a second one |
| only on a command | stock QEMU and libvirt send none at the switchover |
| **at a stop while the dirty log is on** | chosen |

The cost: a guest that was paused *before* its migration never switches the log on, so its source keeps
the lease until it ends. A plain `virsh migrate` does just that, resuming the target before it ends the
source. So a starting guest waits up to 10 s for the lease, in the background, with its requests
left in the ring. After that it is refused for good: let in later, it might be old memory over a newer disk.

## A target that comes too late

We first accepted that a waiting target might be let in after its source had been resumed and had ended,
thinking it too exotic. The test of a stalled target hit it in its second run: the target, back
from the stall, was waiting when the source was killed, and overwrote synced blocks with old ones.

The write mark cannot tell, since the target never held the image. Recording the mark at every hand-over
would add a compare-and-write to each migration's downtime. Instead, the rare side pays: a source that
runs on leaves a note on the image, and takes it away at its next hand-over (`image_notes.h`). The mount
has no such protection, because QEMU also locks and unlocks an image for reasons other than migration.

## Who is the same guest

After a restart, a reconnecting guest must be checked and a new one need not be. A token in the inflight
area would mark a guest, but QEMU drops that area at each device reset. We use the peer's process id
and start time.

## A flush after a restart

The device resends unflushed writes when the array loses its cache, but a new daemon does not have
them. Its first flush would succeed, and vouch for writes that are gone.

| option | why not |
|---|---|
| flush each write | doubles the commands of every guest, for a rare event |
| die after any crash with unflushed writes | a busy guest always has some, so none would survive a crash |
| ask the array at the new login | it tells only the first login, which may have been the dead daemon's |
| **ask the array, and keep a marker file while any login's answer has not been acted on** | chosen |

Whether the guest had unflushed writes is one mapped byte in the run directory, so it costs no system
call. `test_news_of_a_lost_cache_outlives_the_daemon_that_heard_it` is the case that the third option misses.

## The cache switch

A guest that switches its write cache off sends no more flushes, and QEMU does not tell the target of a
migration. Not offering the switch would be safe, but would take a feature from the guest. We keep it in an
attribute of the image, and pay for reading that at each claim.

## Memory that vanishes

QEMU can shrink an unsealed memory file. Catching SIGBUS is not enough: `sendmsg` from such a page
fails with EFAULT, halfway through a command, on an iSCSI session that all guests share. So only sealed
memory is used in place, and any other is copied.
