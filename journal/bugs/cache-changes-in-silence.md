# A cache that was switched on, or dropped, in silence lost fsynced writes

Broken: P1. Fixed, but for one window, which is a known issue. Found by the review of c8361e0.

**How it showed.** By reading: for up to a second after a silent switch no fsync flushed, and a flush vouched for writes that the array had dropped while telling only another host.

**Cause.** Answered writes stayed in the cache, and the host relied on hearing of whatever happened to it.

**Fix.** Every change is [written through](../write-through.md), whatever the array says. A change without FUA that is dropped between its answer and its own flush, with no word to this host, is still lost. Only reading back every such change would show that.

**Test.** `Cache.EveryChangeIsDurableWhenItIsAnswered`, with the array's new `drop_cache()`. It fails without `changes_carry_fua` or `change_without_fua_is_flushed`.

**Cost.** See [writing through](../write-through.md#cost).

**Attacks.** The power cuts of [the attack on `sync`](sync-saves-nothing.md) lost nothing. Guests were resumed with every answered write after an unanswered write, a failed one and a failed flush, with and without FUA.
A silent switch or drop was only read for, since the array's command line has neither.
