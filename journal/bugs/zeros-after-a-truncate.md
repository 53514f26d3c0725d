# After a truncate, a peer reads the old size filled with zeros

Broken: P10, which allows a lag but not contents that the file never had. Fixed. Found by the tester of the core.

**How it showed.** A writer that kept its lease cut 8,000 bytes to 100, or emptied and rewrote them. Within 1.5 s of its
last view, a read-only descriptor on a peer got 8,000 bytes, 7,900 of them zero, in 10 runs of 10.

**Cause.** `clear_beyond_end` (src/map/content_ranges.cc) and `Discards::revive` zero the block in place. Nothing changes
the lease record, so `Views::is_still_true` accepts the old size over the new bytes.

**Fix.** A truncate raises `reuse_count` after its resize record is written and before anything is zeroed. It does so beside
the lease's own steps, so each raise now loads the record first: two equal ones can both seem to win.

**Test.** `test_a_peer_reads_no_zeros_after_a_truncate`, in `tests/filesystem/test_ends_of_files.py`, reads zeros without
the fix.

**Cost.** A read and a compare-and-write for each truncate that cuts into mapped blocks, and a read for each batch of frees.
A peer's read that meets a truncate begins again.

**Attacks.** A peer followed a file that was cut and grown through restarts and deaths, and read no zero. Nor did it in 12
truncates whose daemon was killed: a restart changes the lease's writer, which ends every view. Beside a tight loop of
truncates, 629 reads of a MiB all succeeded, at 40% of the old rate.
