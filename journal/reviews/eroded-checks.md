# Checks that wore away, and what now stops that

CI's random histories lost most of their hard faults although nobody had changed their seeds, so each now names the kinds of fault that
it must have suffered, and the old schedules run again beside the new ones. This still holds.

## A seed is not a schedule

A history shuffles a deck of fault kinds, and a run of a minute has time for 6 to 19 cards. Between 83db35a and 029c4ce the deck grew from 14 kinds
to 25, most of the new ones milder, and every seed drew anew. No diff of a test showed it.

| Run | It lost |
|---|---|
| random faults under load | the array's kill, both cut-offs, the restart, and the stalls of one host in the fabric and in the array. Its cache also turned protected at 11 s, so its power cut lost nothing, and its array's preemptions no longer drained. |
| tours | the array's kill and pause, and the eviction |
| a full volume | the array's kill, the stall of all hosts, the eviction and the lost replies |

The one assertion, "at least ten kinds", held all along. No run drew a full array or failing commands.

| option | why not |
|---|---|
| search for seeds that draw well | the next kind of fault undoes it |
| run long enough for the whole deck | about twice as long, and longer with each new kind |
| write each schedule out | it cannot wear away, but nobody can vary it with `--seed` |
| **`--kinds` narrows the deck, and each run asserts what it suffered** | chosen |

With the old 14 kinds the three seeds give the schedules of 83db35a, fault for fault. The runs with all kinds stay, since their odd
answers are met nowhere else. Three more are new: a full array with failing commands, the errands under random faults, and the errands
under 24 kills that spare the keeper. The six take about eight minutes on a busy machine, in a lane of their own, which is shorter than the first.

The simulation had the same wear. Its new kinds take 29 of 86 shares of the faults, and a seed has no more faults than it had. Takeovers
did not fall (2,096 in the first thousand seeds, against 1,814 on average then), but each older kind is a third rarer. CI runs 12,000 seeds for 8,000.

## Restored or tightened

| Check | Now |
|---|---|
| The model of resuming | Three intrusions again. That is 9.5 million states and 10 s. |
| `test_draining.py` | Commands take 1 to 10 ms again, so `format` must catch a write in flight on an uneven array. |
| Room for keys beside a busy host | 7 again, for 8. |
| A change of a name that fails after a kill | It was excused if one other host changed the file meanwhile. The documents ask for more than seven. |
| A power cut | It excused lost writes and refused resumes even with a protected cache. |
| `ENOSPC` on the full volume | The assertion could not fail, for the inspector ends every run by filling the volume. A guest must now meet it. |
| The floods' memory | Workers had added 48 MiB to each bound, and now add 16 unless they are eager. We first guessed that they add nothing: 2 runs in 11 then took 224 MiB for 222, and the one that we looked into had five workers at work. |

## Wider, on purpose

A rightful resume may be refused when it cannot be proved safe. The checker called two such refusals red, so CI could fail on a system that
did as documented. Each excuse has stories that show where it ends.

- **A write that was never answered** may be lost with a volatile cache, and the daemon cannot tell it from one that was. The cache must
  have been lost while that write waited, since the guest's last resume, and the guest must not write through.
- **No proof is left** if the image's discarded blocks were freed after the takeover, and the slot's next host has overwritten the journal.
  We met this in the run with all kinds, where three hosts return within a second. The guest must have an unflushed change and a recent discard,
  and a failed peer must have logged in since the takeover.

The second excuse has since been taken back, and the system mended: a joiner leaves for last a slot whose host a peer took over. We had feared that one host would then hardly
ever follow another in a slot, in any test. It still does after an unmount or a restart, and after a takeover in the simulation's seeds, which have 0, 1 or 3 slots to spare.
The histories no longer meet that last case.

The new rule for appends ([appends.md](../appends.md)) gives `EBUSY` to a descriptor whose file a peer has shrunk, and three runs in 17 went red on it.
It is accepted if the record shows that shrink, after the open. For a while a shrink just before the open counted too, which hid a defect
([bugs.md](bugs.md)); now it counts only if a fault may have kept it from being published.

The removal of the key that a leaver leaves behind was recorded as a fence of its host. That made one run red, and could have excused that host's
errors in others. It is no fence now, and a write under that key is still late.

## Left as they are

| Check | Why |
|---|---|
| `FenceWatcher` lets a life with two slots beat in one after it was deposed from the other | Deposing is a compare-and-write on one sector, and cannot stop one on another. No life had two slots at 83db35a. The rule that nothing lands once either slot says "drained" has no exception. |
| The short write by AIO, and the daemon that may not see its caller | They tested the reading of callers' system calls, and go with it ([appends.md](../appends.md)). |
| 186 MiB for 16,000 small writes that wait for space | They take 218 MiB, now that they no longer stop their neighbours. |
| A write under a preempted key, where a preemption aborts nothing | It is late only after the reset, which must begin within 1 s. The restored runs have an array that drains, and the old rule. |

The rest of the tests' diff from 83db35a to 029c4ce is stricter, follows a change of format, or has its verdict in [reviews-of-changed-tests.md](reviews-of-changed-tests.md).
