# SQLite left half a transaction after a peer's VACUUM

Broken: a lock's next holder can overwrite at once. Fixed. Found by a tester.

**How it showed.** A connection that was open while another host shrank the database got `EBUSY` in its commit and in its
rollback.

**Cause.** No notice lowers the kernel's size, so a node that had shrunk refused for good every write that might be an append.

**Fix.** Before a lock is granted, a child makes the kernel ask for the size, as for an export's root. The node stays old, since
an append that was placed before may be on its way, but is now like one that has grown: a doubtful write is asked for again.

**Test.** `test_sqlite_commits_after_a_peers_vacuum` and `test_a_holder_appends_at_the_end_that_the_last_one_cut_back`, in
`tests/filesystem/test_locks.py`, get `EBUSY` without the fix.

**Cost.** One child process at the first lock after a shrink. If it fails three times, the lock is granted and the `EBUSY` stays
until the next.

**Attacks.** In 743 rounds, on the mount and on an export, three appends were on their way at the lock while the peer grew the
file again. None was misplaced, and the holder was never refused. Nor was any of 1,465 appends misplaced by four holders who
also cut the file 607 times.
