# A time of modification that was set was undone

Broken: that a change of attributes is durable when it returns. Fixed, unless the writer is stalled. Found by the tester of the core.

**How it showed.** `stat` showed the time that was set, and later that of the last write. It took a write, `futimens` and
a restart before the close, as `cp -p` could meet; or the death of that host; or, with no fault, `utimes` from a peer
while the idle writer had the file open.

**Cause.** The set time was based on a time of writing that was only in memory, or on a peer was behind that. Any
difference from the root's passed for a later write.

**Fix.** It is based on the root's time. A write's time that is [in the inode](overwrites-do-not-move-times.md), or that a set time
has replaced, never goes to the root. A peer waits up to 2 s for the writer's record, since their clocks cannot be compared. If the
writer is stalled for longer, its record still comes last.

**Test.** `test_a_time_that_was_set_stays` in `tests/filesystem/test_what_backups_see.py`. Without the fix the write's time is back.

**Cost.** `utimes` takes up to 2 s while another host holds the file for writing.

**Attacks.** 524 files were written and given times in eight orders, from both hosts, before and after the close. Each ended with
the right time on both. A peer's `utimes`, `chown` and rename of a busy file succeeded across a kill of its daemon.
