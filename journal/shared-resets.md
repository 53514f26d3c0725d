# Hosts share a reset

**Result.** Hosts that lose a port together agree on one reset through a sector of the LUN. A port that fails under 48 busy hosts costs
one reset, where it cost about 47, and 4 to 8 s, where it cost up to 50. A login that follows a reset keeps its place in the queue. This holds, in the simulation.

## The problem

With no [verdict](shown-to-drain.md), a host that has lost a write on a dead path preempts that path's key, and then needs a reset that begins afterwards.
[We held](reset-storm.md) that one reset cannot serve all, since a notice says neither when it began nor that it has ended. So each host sent its own, each ended
every session of the others, and where aborts are silent they went one at a time. We raised a test's limit from 25 s to 48 s instead of mending that.

## Options

| | |
|---|---|
| Keep a session through a reset, if all its commands are answered | It makes resets cheaper but no fewer, and does nothing where aborts are silent. |
| An ORDERED command in place of the reset | A new assumption about every array. |
| Tell each other through keys | More reservation commands, just when the array is in trouble. |
| Tell each other through the slots | The heartbeat may be the very write that is lost. |
| **A sector of its own, below the heartbeat** | Chosen, and the only one built. |

After its preemption a host reads the *board*, and touches it. Once that has not changed for 0.4 s, whoever wins a compare-and-write puts the next
number there, resets, and marks the number as ended. A host is served by any ended number above the one that it first read. Clocks only say when to try.

If the leader says nothing for 5 s another takes over, and a host that cannot use the board resets by itself. So does an older atsfs, which never looks at that
sector: hence no feature flag. Takeovers do not use it, since they would only wait.

## Numbers

48 busy hosts with two paths, 2 s of logins after each reset, in virtual time. Seconds until writes are back at 90%. The old figures were taken in steps of 10 s.

| The port | Before | With silent aborts | Now | With silent aborts |
|---|---:|---:|---:|---:|
| refuses connections | 10 | up to 50 | 4 | 5 |
| hangs | 20 | up to 50 | 8 | 8 |
| closes its connections, and new ones hang | 20 | up to 50 | 8 | 8 |
| Resets | about 47 | about 47 | 1 | 1 |

The last case also needed a session that has logged in and is then silent to count as failed after 4 s, as any other does. It took 9.

The price is 0.4 s for a host whose path fails alone, and 5 s once after a leader has died.

Two hosts of 029c4ce and two new ones lost a port three times, as real processes under load. Each old host reset once, and the new pair once or twice; no write
was lost, and `check` and `check --repair` of both versions found nothing.

A board that stalls is waited for, since a deadline would turn each stall of the array into 48 resets. A leader whose own login takes over 5 s is taken for dead, at one more reset.

## The queue of logins

With a queue of 12 s a reset led to others. A login was given up after 5 s, the array served it all the same, and so the queue never emptied. After a reset a
login now waits for 60 s, once the target has taken its connection. A cut cable still shows in 6 s, by TCP. Queues of 12, 25 and 45 s now lead to no reset.

**What is left.** A port that lets no login through for 60 s after a reset, or refuses them for 30 s, cannot be told from one that died just then. It
is given up, at one shared reset. After a power cut of the array, as opposed to a reset, a login still waits only 5 s.
If logins to the dead port take places in the same queue, their retries can keep it full: with 24 hosts and 0.5 s for a login, writes were not back after 90 s and six resets.
