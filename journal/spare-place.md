# Workers' sessions leave a place free for a host that joins

**Result.** Workers took sessions when they were busy, and a spare session proved every 30 s that a place was left for a host that
joins. It no longer holds: it made reservation commands routine, and a host now has
[a fixed number of sessions](fixed-sessions.md).

## The problem

Each [worker](workers.md) costs the array a session and a registration. 48 hosts with eight workers and two paths would take 480,
and some targets have 8 or 16. No command reports the limit: it shows as a refused REGISTER (55h/04h) or a refused login.
A host that is refused cannot write to the LUN, so it cannot ask anybody for room. Yet speed must never cost a host its mount.

## Options

Only the last was built. The others fell on paper.

| Rule | Why not |
|---|---|
| Count the places at format time, and give each slot its share | It needs a new field on the disk, and hundreds of initiator names that an array with a list does not admit. Old volumes would have no workers. A limit that LUNs share changes. And 256 slots leave no share on most arrays, though three hosts may ever come. |
| Let the operator give the limit | Vendors do not publish it, and the default would be either slow or unsafe. |
| Let the joiner preempt a worker's key | Only a registered initiator may preempt. |
| Let the joiner ring by resetting the LUN | It is allowed, and disturbs every guest of every host. |
| Give a session back whenever the count of keys reaches the highest yet seen | It needs no further identity. But on an array with room for all, every new key is a new high, so every host would give sessions back all the time. |
| **Prove that a place is free, by taking it and letting go** | Chosen. |

## The rules

A host has one more identity, the *spare*, which logs in and registers and does nothing else.

- A worker's session is begun only while the spare holds a place. So when the spare lets go, one is free, however many hosts did
  this at once. If they got in each other's way, some were refused, which is the safe side.
- A host that has such sessions reads the keys every 2 s. It tries the spare again if there are as many keys as it has ever seen,
  if a new host or observer has come, or after 30 s, since sessions can be used up by initiators that have no key here.
- If the spare is refused, the host gives back half of its sessions. One at a time would make the last of 45 hosts that
  join together wait for 15 rounds.
- A joiner that is refused for lack of room tries again for 45 s.
- More than 4,096 listed keys count as no room. READ KEYS can return 8,190, and an array may list a key once for each port.

What it cannot do: a dead or paused host gives nothing back. One place is still free, and the host that takes it frees the rest
by its takeover, after the stale window. Nor is it fair: the first hosts to get busy keep their sessions while they stay busy.

## Giving a session back

In this order, or a recoverer would [reset the LUN, or miss a write](named-paths.md):

1. The loan is recalled, and the core sends nothing more that way.
2. Every command has had its reply, or its session has been proved dead.
3. The session is closed, and the next heartbeat ceases to name the path.
4. One of the core's paths removes the key, by PREEMPT.

PREEMPT, and not a REGISTER of key 0, for three reasons. It works when the worker's portal is dead. A fenced host cannot do it, so it
can never remove the LUN's last key, and with it the reservation. And its reply is waited for like any other, while an unregistering
that was lost could land in the path's next life. It needs no abort, since step 2 has left nothing to end.

A REGISTER that was given up can still land. So the keys are read for another minute, and any that belongs to no session is removed.

## One name for all of a host's sessions?

That would spare the operator a list of names, and SPC allows it: a registration belongs to the name, the ISID and the port.
But Linux LIO grants access by the name alone. Preempting one session's key there shuts out its siblings or, once one of them
registers again, lets the preempted session's late write in. A worker would so void the proof that a lost write is dead.
It could be allowed where `qualify` has shown that two ISIDs of one name are kept apart, as it already tests for kernel paths. That verdict
would have to be kept in the volume, like the one on draining, and was left for later. A name that is not admitted costs only its worker.

## What it costs

An idle host pays nothing. A busy one pays a READ KEYS every 2 s, and a login and two changes of the reservation's keys every 30 s.

## Sessions against speed

One round at a7706f1, so 156 may be chance. Each session adds about as much as the last until the machine is full, and the default stays at 8. Thousands of 4 KiB reads a second, for 16 guests on exports:

```sh
./dev bench host --front-ends vhost --works reads --guests 16 --subjects atsfs --brief --mount-option=--workers=N
```

| Workers, each with a session | 0 | 1 | 2 | 4 | 8 | 12 |
|---|---|---|---|---|---|---|
| 200 us array | 78 | 100 | 195 | 315 | 627 | 623 |
| 1 ms array | 35 | 71 | 81 | 125 | 315 | 156 |
