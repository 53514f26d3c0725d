# The changed histories, and the campaign of migrations

Tickets changed some checks of `tests/history`, and [the campaign](../ticket-campaign.md) was made more lenient after its first failures.
This review read both against c9a541fd, and had no part in writing them. The verdicts come from reading; no guard was removed to try them.

## Verdicts on the changed tests

| Change | Verdict |
|---|---|
| `check_handoffs`: a name ends when an idle target closes | Accepted. It is looser only after the source has let go or failed, when such a target may rightly have had the image. A story shows that an earlier close excuses nothing. Judging vouches is a gain. |
| `check_refusals`: a vouch explains a third host's `EBUSY` | Accepted. The excuse ends at a take-up, a cancellation or the deadline, and never covers the named host. A failed vouch counts too, which is right only where its outcome is unknown. |
| A failed vouch needs trouble on the source's host | Accepted. It is a new request, and a story shows that one from a healthy holder must succeed. |
| With no locks, the source gets `cont` before its target is tried | **The checks are stricter, but the workload is narrower.** The target is now always tried as a stale guest, and more of the source's requests are judged. But no history has a target that writes between `--cancel` and the source's `cont` any more. |
| `check_rightful_guests` | A gain. It says nothing if either host had trouble during the migration. |
| `Site` refreshes every pool; `load_writes` | Neither changes what is checked. |

## Verdict on the campaign's leniency

**It is sound for stale writes.** The manual's steps go only to the rightful guest, `--unchecked` by its process number. The checks of the array's log and of each block are not relaxed.
Ending a refused QEMU first tells it to go on, so that trial is kept, though the image may not be free then.

**It is weak for needless refusals,** so a pass does not show that there are none. These are counted, but fail nothing:

- any logged refusal in an attempt with a fault, whatever its kind and host, although the known issue names only a pause or a stall;
- `virsh resume` by hand, even in an attempt with no fault;
- a migration that fails with no fault, until 20 attempts in a row have not moved the guest.

They were left so, since with a stale window of 4 s a busy machine can itself be a fault. Read the counts of a long run for them.
The short form can also meet the known loss of a qcow2 guest, if a takeover falls between two reads of one switchover. Nothing rules that out, and no repeat met it.

## The two failures of P9, at a load of 250

Held writes waited 12 and 22 s. The resumes were not asked for late: `atsfs resume` was already running, and ended 15 and 11 s after the hosts were back.
Late in that run, even resumes that found nothing to do took 7 to 9 s.

At a like load, `strace` showed single reads of `/proc/self/mountinfo` that took 60 to 80 ms, with 294 mounts in the table. The command read the whole table
three times, and once more for each stopped guest. So the likely cause is load, multiplied by needless work. The failure was not reproduced.
The other waits, of some 4 s, came in runs that recorded 4 and 6 s of overload. They were not traced.

## Changes made by this review

Nobody else has checked these. Neither alters a limit, a seed or a check.

- `other_volumes_of` skips the volume's own list, so a resume no longer reads the mount table for each guest. Its gain was not timed, and it has no test of its own.
- A lab's libvirtd twice took over 60 s to start. Its namespace first detaches other labs' mounts, which it did with `umount`. It now calls `umount2` directly.
  On the busy machine its socket then came after 3 s in three labs and 11 s in one, against 30 s in one lab before. One direct trial on 136 mounts gave only
  2 s against 3 s, so part of that difference may be load.
