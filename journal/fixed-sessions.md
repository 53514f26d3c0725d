# A fixed number of sessions, shared with the core

**Result.** A host opens its sessions as it mounts and keeps them, and a worker shares one with the core under a lock. At rest 48
hosts now change no key, where they changed 4.8 a second, and send 0.47 reservation commands a second that only read, where they
sent 39. This holds.

## The problem

Workers took sessions when busy and gave them back, and [a spare](spare-place.md) proved every 30 s that a place was free. That did three kinds of harm.

- SCST holds every command back during a reservation command, and can then deadlock the whole LUN. Under eight busy hosts it did within 7 s, three times in three.
- Workers took the places of hosts that were cut off for 3 s. One could not log in for 30 s, and was taken over.
- A list of keys that arrived late made a lone host fence itself. The list was read every 2 s, so it was only a matter of time.

Our wrong guess was that a reservation command is as cheap as any other. The promise that bought all this, that every host mounts on
an array with few places, is withdrawn: the operator lowers `--sessions`, and `status` and a refused mount say so.

## Sharing a session

With four paths and four sessions there is none left over, so a path's own must carry a worker. Yet the heartbeat must not wait for a worker
that is stuck in a guest's swapped page. Only the last of these was built. The others fell on paper.

| Who drives a session | Why not |
|---|---|
| Its worker, always | Every command of the core, and so every quiet guest's, crosses threads twice. [That was measured before](data-path-threads.md). And the heartbeat waits for a worker. |
| The core one, and workers the rest | The core's may be on a dead or standby port, and then the heartbeat waits for a worker after all. One session means no worker. |
| The core each path's own, and workers on those go through it | With four paths the core is the ceiling again. |
| Whoever needs it, by moving it when it is idle | That is taking and giving back again, with its states, and a stuck worker never gives back. |
| **Both, under a lock** | Chosen. There is one kind of link, and the core logs in, probes and ends any of them by itself. |

Each thread sends its own commands. Only one is woken by the socket, or every reply for a worker would wake the core too: that is the worker while it
has commands there. It hands the core its replies, and the core also looks every millisecond while it waits for one. No guest's memory is touched under the lock.
Workers take the extra sessions first, and the core prefers one that no worker is using, so sharing begins only when all are busy.

Sharing opened one new way to lose a write. The array tells of a reset only once in each session, and may tell the worker. If that is
stuck, the core's flush would vouch for a cache that is gone. So the session counts notices as they arrive, and the core looks at the count with each reply.

It also let a worker fill the target's command window, which the core's budgets never did. So each session keeps its last two places for urgent commands.

A login of any session now has the unflushed writes sent again. Two guards spared workers' logins and logouts that, and went with the logins.

Sixteen guests on exports and four workers, at 200 us, in medians of five rounds. Before, the core had a fifth session. **The machine was overloaded,
and single rounds differ by a factor of two**, so this shows only that nothing collapsed. The CPU time was higher in all three.

| Thousands a second; CPU us for each | Reads | Overwrites | First writes |
|---|---|---|---|
| 029c4ce | 205; 10.2 | 193; 9.9 | 26.8; 30.4 |
| Four shared sessions | 215; 11.0 | 187; 10.4 | 32.8; 34.4 |

## Leaving

The last key of a LUN must stay, and two leavers cannot agree on whose by looking: each may see the other's, and unregister. So nobody unregisters.
A leaver preempts its other keys, changes its last to one that ends in FFh, and preempts every other key that ends so. Only a registered path
can preempt, so one always remains. A joiner with extra sessions removes such keys too, before it opens those.

The slots could not tell whose keys are left over. A slot is reused, after which nothing names the old key, and a key that nothing names may be a joiner's.
Our first order was wrong: it marked the key first. Of five that left together, four then lost it before they had removed their others, and some 12 keys stayed.

The price is that `status` changes three keys where it changed two, and leaves one behind.

## Reading seldom

Each host asked every 4 s whether the LUN was still reserved. But an array gives notice of a release, and a login looks anyway. What must not happen
is a takeover without a reservation, so a recoverer now looks after its preemption, and a host at rest once in a stale window.
The janitor reads the keys once in a grace. A key that no slot names therefore goes after two to three graces, and not after two.

A list is now compared only with paths that have not registered since it was asked for. It was compared with those that had not *logged in* since, and
a path can lose its key and get it back within one login. Reading found the same fault where a new path looks for a witness, and it now asks again.
