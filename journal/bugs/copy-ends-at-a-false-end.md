# copy_file_range found an end in the middle of a file

Broken: a read returns what was written. Fixed. Found by a tester.

**How it showed.** It returned 0 while a peer wrote and trimmed the source's first block.

**Cause.** One seek found a hole there, and the next found data, which made a hole of no length.

**Fix.** That block is then copied as data. A hole at the end also goes no further than the size from before the seek that found
it.

**Test.** `test_a_copy_finds_no_end_where_a_peer_fills_a_hole`, in `tests/filesystem/test_busy_peers.py`, gets 0 without the fix.

**Cost.** None.

**Attacks.** Read for other ways to a false 0, and none was found. The first case now gets its whole MiB in 1,174 calls of
1,174.
