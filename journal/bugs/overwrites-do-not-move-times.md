# Overwrites do not move a file's times

Broken: that rsync and tar get no wrong answer, that `stat` lags by at most 2 s, and that a restart only delays calls.
Open. Found by the tester of clients and connectors, by the tester of the operator's tools, and by the tester of the core.

**How it showed.** With no fault, a peer saw the time of a tenure's first write for as long as the file was open. After a
crash or an orderly restart that time stayed for good, unless the guest wrote again; on the writer's host it went
backwards. `rsync -a` exited with 0 and kept the old contents. Seen once, apart from that: `setxattr` does not move ctime.

**Cause.** `Content::note_write` keeps the time only in memory. It reaches the root in `Content::publish`, at a close or a
release, and in the tenure's one `touch` record. `Content::sync` and `Images::checkpoint` ignore it, and no replay, repair
or adoption advances it.

**Fix.** None yet. Suggested: have the periodic checkpoint copy a newer `written_at` to the root, which costs a root write
a second for each busy image. When an `unclean` root is replayed, repaired or adopted, move `written_at` on to now. Beware
that this alone would undo [times that were set](set-time-is-undone.md).

**Test.** `test_an_overwrite_moves_the_time_that_a_peer_sees`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
