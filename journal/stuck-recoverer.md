# A recoverer that is stuck

**Result.** A stuck recoverer ends its own command and gives the job up, and a flush is sent again and then [left behind](#yielding-with-a-flush-still-out) instead of being ended. This
holds; option 1 below, in which peers fence it, [was overturned and removed](#slow-flushes-overturned-option-1).

## The problem

Only a silent recoverer was ever replaced. One whose heartbeat was healthy, but whose replay had a write that the array never
answered, kept the job until the device gave up on the command after 120 s: 138 s in all, where P5 allows 75.
Nobody else may simply replay, because that write could land later, over a newer map.

## Options

1. **Peers fence a recoverer that makes no progress.** Always safe, and it needs nothing of the recoverer. But its guests
   die for one lost command, and if it is the sector that is stuck, so do the next host's, and the next.
2. **Lower the device's 120 s for all commands.** It cures a single stuck write. But it kills every host's slow zeroing and
   slow flushes, and a host whose writes to that place always stick keeps the job for ever.
3. **The recoverer ends the session that holds the command, fails the replay, and yields.** Its guests see one login. It needs
   a session that can be ended, which a kernel device does not give us, and a flush that returns.

We do 3, and 1 when 3 has not happened 25 s later. Each can be seen alone by removing the other's guard. With only 1, a sole survivor misses
P5, and a recoverer whose writes all stick is fenced. With only 3, a recoverer whose flushes stick misses P5.
Option 2 was not built. With a stuck command in the random mix, about 2 seeds in 100 need a recall, and with only 1, 9 seeds
in 1,000 were red. On real processes the whole test, from the lab's start to its check, takes 23 s on a busy machine.

**Progress is the age of the oldest unanswered command,** and not a count of answers. A count lets one takeover that fails and
retries hide another that is stuck. The recoverer publishes it in its own slot, in heartbeats beyond its patience. So a peer needs no
history and no clock to judge it, a stall counts for nothing, and a heartbeat on another thread can carry it as it is.

**Even option 3 can lose a host.** A login waits until the old session's commands are aborted, and a target whose backing store hangs cannot
abort them. The recoverer then falls silent and is taken over, and its successor does the same. So a host says that it is overdue
*before* it recalls, and whoever fences such a host marks its jobs `cost_a_host`. A marked takeover uses no more force. With
a sector that nobody can write for 115 s and five survivors, no host is lost if aborts work, and one if they take 15 s. Without the mark the
second scenario loses more.

**A preemption gets no force at all.** It is slow exactly when the victim has I/O stuck in the array, which is a common reason for
its death. Since it does no harm by landing late, the job is given up with the preemption still out. The price is that the next
recoverer finds the key gone and resets the LUN, 30 s into a slow abort.

## What failed

- **Recalling at every heartbeat while overdue.** A flush that took 20 s was killed every 8 s, never ended, and got its host fenced.
  It is now once for each command.
- **Then the same host was fenced again.** A flush that straddles a lost session is sent twice more, so 18 + 20 + 20 s passed the limit. The
  first flush of a replay can now be given up, as nothing has been written yet, and the next try has twice the patience.
- **I had forgotten resets.** The first 4,000 seeds with a stuck command found one in which it was the reply to a LUN reset. Resets queue behind
  one another, and nothing ever timed one out.
- **An unmount waited for a preemption that had been given up.** One seed in 6,500 unmounted the only survivor just then.
- **The new fault was aimed wrongly.** It gives no excuse for fencing the recoverer, so it must spare what the heartbeat waits for. Seed 21924 had it stick a
  command of the login on a host's only path, and that host was rightly taken over. It now spares sessions that are still coming up.

## Slow flushes overturned option 1

Flushes of 60 s, for everybody, in the middle of a replay, cost a healthy host all of its guests. We had known, and had written it into P8 as an
exception. That was the wrong way round: a slow array is common, and a host whose flushes alone never end has not been seen. Nor does fencing
help when the array is slow, since the successor must flush too.

Removing the fence was not enough. With flushes that no abort can hurry, as on a real array, the *recall* silenced the recoverer: its login waited
for the flush, and its peers needed it for the very takeover that it was stuck in. Each row is the scenario `flushes_that_turn_slow_in_a_replay_cost_no_host`
or `any_one_command_of_a_takeover_may_be_stuck`, with a guard removed.

| For an overdue flush | Slow flushes | One lost flush |
|---|---|---|
| End its session (`flush_is_not_recalled`) | a host is lost, or the replay never ends | recovered in time |
| Just wait (`overdue_flush_is_sent_again`) | no loss | P5 is missed |
| **Send another beside it** | no loss | recovered in time |

My first rule was "no recall while a flush is awaited". A seed showed a flush that had never been sent, as it waited behind a stuck resend of an unflushed write. That is recalled.

The second flush cannot hide a failure of the first. That still fences the host when it comes (`an_overdue_flush_that_fails_in_the_end_is_not_forgotten`),
and a loss of the cache voids both. The takeover may have ended by then, which rests on [the assumption](../docs/array-freedoms.md) that no flush succeeds over a write that was dropped.

A write must still be ended, and a slow abort can silence its sender. So a takeover no longer counts as a need for a recoverer that has said it is
overdue: preempting it would wait for the same abort. With aborts of 25 s, a grace of 8 s and a window of 60 s that took the losses from one host to none.

The price is in P5's conditions: a recoverer that dies while overdue costs a stale window.

## Yielding with a flush still out

For a while a recoverer that could not flush kept the job until it was evicted. We had held that a replay must flush even to give up. But the flush was
never the point: a write that is not flushed is sent again after any login, perhaps over a newer map. So after 30 s the recoverer takes those writes out
of its log, waits for any resend that is under way, and yields. No session ends, so no abort can silence it. The successor flushes first, as ever, and finds what a
recoverer's death would have left. All of that host's replays fail together, because the log does not say whose a write is.

On an array that is slow for everybody, somebody must wait. Only the second of these was built:

| How long a recoverer waits for a flush | |
|---|---|
| Its own patience, which doubles | Every host must have a turn before any waits longer: 47 turns of 30 s. This is the guard `successor_waits_longer_for_a_flush` removed. |
| **Twice as long as any peer was seen to be overdue, and 30 s more** | 30, 60, 120 s, whoever has the job. Flushes of 90 s take three turns among 12 hosts. The slots already carry the number. |
| By a count of turns in the victim's slot | A new field and a feature flag. Turns that failed for another reason would count too. |
| For ever, but only a host that has just flushed may take a yielded job | Two hosts that cannot flush would cost no more than one. But it needs a probe on every host, and one quick flush says little of the next. |

A slow array pays for the turns that were given up: 30 s if its flushes take 45 s, and 90 s if they take 90 s, on top of a replay of three flushes or more.

- **A replay's write no longer waits for room in the log.** A host that cannot flush soon has a full one, and that wait could not be given up.
- **A flush that is given up is no answer.** A write that was stuck beside it once got a new and doubled patience, so that the takeover missed P5's deadline.
- **A restart does not yield** while it has writes or open files to inherit. A peer could finish the job, but slow flushes would then cost healthy guests their leases.
  I hoped that the second flush could now go, as yielding gets past a lost one in time. A restart still needs it (`a_restart_gets_past_a_lost_flush`).

## What is left

Nothing has run this on a kernel device, where only the kernel's own timeout can end the command.
The device's own rule, which ends a session after 120 s without an answer, knows nothing of the mark. On a target that cannot abort
for that long, it can still silence one host after another, as it could before.
