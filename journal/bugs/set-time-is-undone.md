# A time of modification that was set is undone

Broken: that a change of attributes is durable when it returns. Open. Found by the tester of the core.

**How it showed.** `stat` showed the time that was set, and later that of the last write. It took a write, `futimens` and
a restart before the close, as `cp -p` could meet; or the death of that host; or, with no fault, `utimes` from a peer
while the idle writer had the file open.

**Cause.** src/names/attributes.cc stores as `modified_basis` a `written_at` that is only in memory, or on a peer is
behind the writer's memory. It takes any difference from the root's for a later write.

**Fix.** None yet. Suggested: on the writer's host, publish before storing the basis. For a peer, either the root's time
[must be current](overwrites-do-not-move-times.md), or a write counts only if it is later than the change.

**Test.** `test_a_time_that_was_set_stays`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
