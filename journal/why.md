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

- **The array.** Every command passes its path's `Window`, on the core or a worker, so that counts them: a clock reading and a lock that is seldom shared.
  No command says whose it is. So an image's part is what the host's commands of its size took, and at most its own time.
  At first that was one round trip. A reader with no lease takes two, so beside an array of 40 ms the answer was atsfs, with 41.8. Up to two more now count, if they fit and the host has sent the commands.
- **Our own work** is the rest of the time in the daemon: waits for a turn, for space or for the journal.
- **The limit and the share.** On the mount each wait is timed. An export leaves requests in its guest's ring or in the kernel, where we cannot see how many wait.
  There we give the wait at the head of the queue and say so, and take it for the cause if it lasts half of the time. By its size alone, a held flood's wait of 2 ms would have lost to the array's 2.4.

## When the array counts as slow

Most of a host's small commands took over 25 ms, in two periods in a row. A mean would not do: one stall among an idle host's ten commands makes that 100 ms.

## Deletions

The log of the host that deletes has the path, the user and the process. The table of events was not used, since `rm -r` would push every takeover out of it.
Files of under a MiB are left out, or each save of a TPM's state would be logged.
