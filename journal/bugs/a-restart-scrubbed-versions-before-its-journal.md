# A restart scrubbed versions before its journal had started

**Found by** seed 90000394, before snapshots were released.

A restarted daemon that may not keep what it has adopted gives those leases back while it joins. A release of an adopted tenure
scrubs the file if blocks are mapped beyond its end, so that a reservation there survives. In a plain file that only writes zeros.
Under a snapshot it opens a version, which takes a journal record, and the journal starts only after the join. So the mount hung.

**The fix.** A release does not scrub a file with versions for that reason. The file stays `unclean`, and its next writer or the
tidier scrubs it. What was reserved beyond its end is then given back, as after a takeover.

**Test:** `a_restart_that_keeps_nothing_gives_back_a_file_with_snapshots`.
