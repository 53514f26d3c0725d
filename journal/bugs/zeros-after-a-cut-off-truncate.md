# A peer read zeros after a truncate that was cut off

Broken: P10, which allows no contents that the file never had. Fixed. Found by a tester. It came with
[another fix](peer-read-gets-eagain.md).

**How it showed.** The writer died, or got an error, between a truncate's record and its raise of `reuse_count`. A slow read on a peer
returned the old size, filled with zeros.

**Cause.** The next tenure's scrub zeroed the tail with no raise, and a change of writer no longer ends every view.

**Fix.** A scrub of what an earlier tenure has left raises it first. An adoption raises it as it passes the lease on,
since a raise of its own made a restart with 125 images 8 ms longer.

**Test.** `test_a_peer_reads_no_zeros_after_a_truncate_that_was_cut_off`, in `tests/filesystem/test_ends_of_files.py`, reads zeros
without the fix. The adoption's raise has no test: no try showed zeros without it.

**Cost.** A read and a compare-and-write for each such scrub.

**Attacks.** 1,737 reads beside 119 kills and evictions got no zeros.
