# When an export holds the lease, and when its guest may go on

**Result.** An export lets go of its lease when the rings stop while the dirty log is on. A target whose memory may be older than
the disk is refused, by the tenure that last wrote and by a stamp in its ring. It holds, but for how a guest's process is known,
and the migration of a fenced guest, which [is now refused](binding-the-guest.md). A restart
[no longer disconnects QEMU](kept-exports.md).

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

The write mark cannot tell, since the target never held the image. Our first answer was a note on the
image from a source that runs on. It left the mount unprotected, and a review showed four ways round it
on an export (`tests/guests/test_late_targets.py`); in two, the guest read wrong data.

What a target does know is the lease's tenure when it opened the image, because its source held it then.

| option | why not |
|---|---|
| record the mark at every hand-over | a compare-and-write in each migration's downtime, and the mount cannot tell a hand-over from other unlocks |
| compare the write count with that at the open | the source may or may not have written yet, so "one more" means either |
| **the root page names the tenure that last wrote; refuse if it is later** | chosen: four bytes, and no command |

On the mount that is all. It applies only to a descriptor that also locks byte 100, as QEMU does, so that
other programs can still queue for an image. On an export
there are two more cases. A guest that is paused in the middle of a migration rightly goes through
several tenures, so at its hand-over it leaves a note with the write count, which excuses them. And a
guest that was migrated while paused runs on in the *same* tenure, so every resumption changes the note
(`image_notes.h`). A reset is a resumption, so a guest's first migration after a boot pays for one note.

## The targets that still got in

The review and [the third check](reviews/third-check.md) (finding F) left five. Three now have a test with real guests that failed first.

**A target with unused rings**, as between the firmware and the kernel. We had exempted those, so that a
guest that boots could queue behind others. QEMU sends the same messages for both until a driver starts.

| option | why not |
|---|---|
| look for `-incoming` on the peer's command line | it cannot be seen from another PID namespace, and knows only QEMU |
| check only if the image was held at the arrival | nobody holds it while the source's daemon restarts |
| **check every guest** | chosen: a wrong refusal costs one more start, a wrong admission a filesystem |

A booting guest is now refused if another was resumed, or a later holder wrote, between its QEMU's start
and its first request. So is one that connected while its host could not read the image's note, if there is
one. Three in ten of the history's migrations bring no rings again, as all did when it found this.

**A first target, after its source has handed over to a second.** The second hand-over's note excused both.
To the daemons this is the same as a pause in mid-migration; only the guest's memory differs. So 13 more
bits of the used ring's flags say at which write count the guest stopped, and the note excuses only that one.
They repeat after 8,190 tenures that wrote, all of which would have to fall within one target's wait.

**The target of a paused guest whose note cannot be written**, as when the image's attributes are full.
The source now releases and claims again, so that its next write is in a later tenure. A target that is
waiting may win that moment; its memory then matches the disk, and the source is the one refused.
Our first version did that at any failure and read the notes again, so one bad read cost a guest its disk;
an existing test showed it. An I/O error is now retried for 2 s first.

These remain, because a rightful guest sends and finds exactly the same:

- **A restore from a file**, or any target that starts after the later write. The stamp would show on an
  export that the disk is not the one that the guest left. So it does for a guest restored beside a copy
  or a backup of its disk, which is how most of `tests/guests` start. On the mount there is no stamp at all.
- **A fenced guest on the mount that is migrated with nothing to flush** is a case of that. Its source makes
  one call, an unlock, and QEMU ignores the error. Its target finds what any target finds, a holder or none.
- **The first two together**: a first target with no rings has no stamp, like a rightful target whose guest
  reset its disk during the migration.

## A switchover with no daemon

QEMU 7.2 completes a migration although its daemon is dead, and tells the target to resume after as many
requests as were answered. They were not answered in order, so some are repeated and some lost. We first
wrote "do not do that" in the guide.

| option | why not |
|---|---|
| answer in order | every request would wait for the slowest before it |
| a note on the image while a migration runs | a cost in each downtime, and a dead daemon does not see a migration begin |
| the restarted daemon leaves a note | the target can claim first |
| list the requests in flight in the used ring's free entries | it could resume them, but not vouch for the source's unflushed writes |
| a mark in `avail_event` | a driver without event indexes need not have allocated it |
| **two bits in the used ring's flags: running, or stopped and flushed** | chosen |

The flags migrate with the guest, and cost nothing for each request. virtio wants those bits zero, and we
depart from it: drivers mask the lowest bit. Only Linux guests were tried. A dead export never marks its
rings as stopped, so its guest cannot get a disk back by migrating.

## Who is the same guest

After a restart, a reconnecting guest must be checked and a new one need not be. A token in the inflight
area would mark a guest, but QEMU drops that area at each device reset. We use the peer's process id
and start time.

## A restart

A new daemon's first flush must not vouch for writes that the array lost. We first asked the array, and kept a
marker file while its answer had not been acted on; an orderly stop and a daemon that died while joining each had a
rule of their own. One rule has replaced all three: see [lost-cache.md](lost-cache.md).

## The cache switch

A guest that switches its write cache off sends no more flushes, and QEMU does not tell the target of a
migration. Not offering the switch would be safe, but would take a feature from the guest. We keep it in an
attribute of the image, and pay for reading that at each claim.

## Memory that vanishes

QEMU can shrink an unsealed memory file. Catching SIGBUS is not enough: `sendmsg` from such a page
fails with EFAULT, halfway through a command, on an iSCSI session that all guests share. So only sealed
memory is used in place, and any other is copied.
