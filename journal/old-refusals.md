# ENOSPC from an array that had room again

**Result.** The journal gave a full array's last refusal to later callers, for up to a second after there was room again. A
refusal now binds only those who were waiting when that try was sent. This holds.

## The problem

Seen once, under load: a thin array ran out of space, and for about a second after it had room again, overwrites on two
healthy hosts still failed at once with ENOSPC (P7).

"At once" meant that no command was refused, and "a second" is the journal's longest pause between tries. The journal kept
the array's last refusal until a write succeeded, and gave it to every caller meanwhile. An overwrite needs no record of its
own, but waits for its file's latest, and that was the record of the first write which had just been refused.

The stall, the volatile cache and the two paths of that run are not needed. We suspected the resending of unflushed
writes, but a refused resend then fenced the host, and these were healthy. `an_array_with_room_again_refuses_nothing` shows the
fault at the first try. We have no record of the original run, so that it is the same fault rests on the symptoms.

Nothing had caught it because the simulation excused any ENOSPC once any command had failed, and the histories never had a
full array. The referee now wants the refusal to be news. On the old journal that fails 18 or more of 2,000 seeds with long errors,
and on the new one none of 4,000.

## The options

| | |
|---|---|
| Shorter pauses | Only shortens the wrong answer. |
| A new caller wakes the journal | Answers a second sooner. But callers then set the pace of the tries, and the 64 that fence a host after medium errors would take milliseconds instead of a minute. Not built. |
| **A refusal binds only those who were waiting when that try was sent** | Chosen. The pool has had the same rule for its own ENOSPC. A write may wait for up to a second, and then gets an answer that is true. |
