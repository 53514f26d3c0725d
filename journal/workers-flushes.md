# Workers flush their own writes

**The problem.** Linux LIO has FUA only while it reports a write cache. Without FUA every write went through the core, and had a flush to itself.
Such an array got 0.4 of thick's writes, and a number of 1.84. [visits.md](visits.md#numbers) has today's figures.

**The design.** A worker sends the write, and then one flush on the same session for all writes that have come back in that turn of its loop.
With eight flushes in flight, later writes wait and share the next. The floor is two round trips. Only eight was tried.

A write counts only if three things are the same after the flush as before the write. Otherwise the core writes it again.

| What | It changes with |
|---|---|
| The loan of the session | a new login, or a cache that the core has learned of |
| The core's count of disturbances | a reset, a port's change or a failed write-out, on any path |
| The session's count of mishaps | any notice or failure there. It is counted as the reply arrives, since the thread that it is for may be held up. |

**Left to the core:** a LUN that reports a cache and has no FUA, since a failed flush must end the host there; and kernel devices, which may hide a notice.

**Rejected:** believing a LUN that reports no cache, as Linux does. That would save the second round trip, but a cache can be switched on in silence.

**A wrong guess.** The first scenario for that comparison cut the power between a write and its flush, and stayed green without it: the write's own loan had ended by then.
The comparison matters when the session lives on, as after another write's failed flush.
