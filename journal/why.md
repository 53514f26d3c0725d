# Saying why a disk is slow

## The problem

With 40 ms added by the array, or 8 ms on one path, `status` said ok. No metric gave the array's own latency, and under a limit `top` showed 0.3 ms for a read that took 40.
An operator usually knows the VM and not its host, and hosts cannot talk.

## How another host's figures arrive

| Option | Verdict |
|---|---|
| Publish every image's figures | Not built. A status page has room for eight images, and the one that suffers is usually quiet. |
| Use the host's figures for an image that is not on its page | Not built. It would be a guess just where the answer matters. |
| Ask through an extended attribute, as snapshots do | Not built. It writes to the image's records for a mere look, and reaches only the writer. |
| **Ask in the slot, and answer on the status page** | Chosen. The question is two bytes of advice, and costs nothing while nobody asks. The answer replaces three images of the page. |

The local host is asked in the same way, so there is one route. The answer is of the last five heartbeats, which the host has counted anyway.

## How the time is divided

- **The array** is the time of the image's own data commands. On the core they are timed. A request that a worker serves alone counts whole, so the flat path reads no further clock for it.
  The journal's commands and a lease's are nobody's, so up to two round trips more count, if they fit and the host has sent the commands.
- **Our own work** is the rest of the time in the daemon: waits for a turn, for space or for the journal.
- **The limit and the share.** On the mount each wait is timed. An export leaves requests in its guest's ring or in the kernel, where we cannot see how many wait.
  There we give the wait at the head of the queue and say so, and take it for the cause if it lasts half of the time. By its size alone, a held flood's wait of 2 ms would have lost to the array's 2.4.

### What gave wrong answers

| First attempt | What went wrong |
|---|---|
| One round trip for each request | A reader with no lease takes two. Beside an array of 40 ms the cause was atsfs, with 41.8. |
| The array's part is the mean of the host's commands | When only writes were slow, or only one image's sectors, atsfs was blamed for 38.6 ms of 40. |
| A path is slow if its mean is | The path that happened to carry the slow writes was blamed. Now its quickest command must be slow. |
| Only requests that ended count | A hung read looked like an idle image, and failing reads like quick ones. Both are now causes. A read that hangs on a worker still shows only as none that ended. |

Every command passes its path's `Window`, on the core or a worker, so that counts them for each path: a clock reading, and a lock that is seldom shared.

## When the array counts as slow

Most of a host's small commands took over 25 ms, in two periods in a row. A mean would not do: one stall among an idle host's ten commands makes that 100 ms.

## Deletions

The log of the host that deletes has the path, the user and the process. The table of events was not used, since `rm -r` would push every takeover out of it.
Files of under a MiB are left out, or each save of a TPM's state would be logged.
