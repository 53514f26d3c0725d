# A slow unmap kept the lease of a closed file

Broken: after close(), every host can write the file. Fixed. Found by a tester.

**How it showed.** Each unmap took 3 s. After a trim, two hosts took turns to write, and one got `EBUSY`.

**Cause.** After three turns that a release has cut short, the tidier makes the release wait for a batch. That included the
unmapping.

**Fix.** The release waits only until the frees in the batch's first regions have been made.

**Test.** `test_a_closed_file_can_be_written_while_the_array_unmaps_its_trim`, in `tests/filesystem/test_busy_peers.py`, gets
`EBUSY` without the fix.

**Cost.** Beside a program that keeps closing the file, a turn is sure of 16 regions, and not of its whole batch.

**Attacks.** The first case now makes all of its 80 writes. The test is weak: it fails in only 2 runs of 5 without the fix.
