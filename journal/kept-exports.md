# Exports outlive their daemon

**Result.** The keeper holds a copy of each export's descriptors and state, so QEMU never sees a restart of the daemon. A loaded
guest's longest request across a kill fell from over 1 s to 0.14 s. This holds.

## The problem

A restart used to disconnect QEMU, which reconnected a second later. The campaign of 200 kills failed on that in two ways, both QEMU 7.2's.

- A switchover while QEMU was disconnected dropped the requests in flight, so the target was refused.
- A guest hung at a restart, in 4 runs of 4. Its QEMU had lost its daemon before, as a waiting target or while it
  started its rings. `vhost_user_async_close_bh` puts QEMU's handlers back only if the device was running.

Our first answer was to spare exports both in the campaign, and to document them. That was changing a fault test to
make it pass. The cure is that QEMU never sees a disconnection, and the campaign now treats every disk alike.

## Who holds the descriptors

| Option | Against it |
|---|---|
| The keeper speaks vhost-user, and relays | It would parse strangers' messages, and could never be replaced without the same problem. |
| They wait as `SCM_RIGHTS` in a socket that the keeper merely holds | The least code. But descriptors in flight are counted for the whole *user*: 125 guests would have some 1,500, and then no process of root's with the usual limit of 1,024 and without capabilities could pass one. |
| The keeper shares the daemon's table (`CLONE_FILES`) | It would keep the array's sessions and the host's lock too, and could not be a new program. |
| **The daemon stores a copy of each with the keeper** | A second channel, and twice the descriptors in the daemon. |

Only the last was built. The keeper knows ids and nothing else. A stored descriptor is safe once it has been *sent*, so a message
costs no round trip. A new keeper inherits all stored descriptors when it is spawned, so none is ever half filled.
The keeper confirms each withdrawal, and only then does the daemon close its own copy: the last close
can take as long as a stranger likes, and must not fall to the one process that all mounts' users depend on.

## Each message once

A message is peeked at, handled, saved, answered, and only then taken off the socket. Handling one twice changes nothing.
But an *answer* must be sent exactly once, and no order of a system call and a store can tell the next daemon
whether it was. The socket cannot either, once QEMU has read it. So the calls are `sendmmsg` and `recvmmsg`, whose
count of bytes the kernel stores before the call ends, and that count lies in the kept memory.

The saved state is one plain struct, in two copies with a switch. The next daemon turns it back into
messages and handles those, so restoring a session has no path of its own into the rings.

One message is not harmless to repeat from the start: the last stop of a switchover. If the rings ran again after the image had been
let go, their writes would be in a new tenure, and the target would be refused. So the stop is saved *before* the
hand-over, and the next daemon only finishes that. The stamp needs the image's count of writes, which
cannot be read without the lease, so the export's record has it.

QEMU disables a ring before it stops it. The requests that a dead daemon had taken are run all the same.

A planned restart used to drain the exports first, for QEMU's sake. That is gone, and with it the handler of SIGUSR2.

## What was shown

`tests/guests/restart_campaign.py`, in which either daemon may die at any moment, had no error and no wrong block in its one full run:

| Disk | Kills and restarts | Of them in mid-migration | Migrations |
|---|---|---|---|
| raw, on the mount | 200 | 120 | 45 |
| qcow2, on the mount | 206 | 126 | 45 |
| raw, exported | 204 | 135 | 51 |

A loaded guest's longest request took 0.14 s over 10 kills, where waiting for QEMU's reconnection made it 1.01 to 1.19 s.

Chance seldom hits a window of microseconds, so `test_kept_exports.py` also has strace kill both daemons before, and
then after, every answer of a migration, and kills the source's at each step of its hand-over.

My one bug was an order: the stored descriptors that nobody had claimed were dropped before the sessions had claimed theirs.

## What still disconnects QEMU

An orderly stop, the death of both processes, a keeper that has given up, or a state of another version. A front end without an inflight
area is disconnected too. QEMU's two faults remain for those, and [docs/guests.md](../docs/guests.md#socket-exports) says so.
A connection that is accepted and not yet stored is hung up as well, but a QEMU that is starting tries again.
