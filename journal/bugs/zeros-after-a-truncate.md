# After a truncate, a peer reads the old size filled with zeros

Broken: P10, which allows a lag but not contents that the file never had. Open. Found by the tester of the core.

**How it showed.** A writer that kept its lease cut 8,000 bytes to 100, or emptied and rewrote them. Within 1.5 s of its
last view, a read-only descriptor on a peer got 8,000 bytes, 7,900 of them zero, in 10 runs of 10.

**Cause.** `clear_beyond_end` (src/map/content_ranges.cc) and `Discards::revive` zero the block in place. Nothing changes
the lease record, so `Views::is_still_true` accepts the old size over the new bytes.

**Fix.** None yet. Suggested: in a shrinking truncate, raise `reuse_count` after the resize record is written and before
anything is zeroed. That is one compare-and-write.

**Test.** `test_a_peer_reads_no_zeros_after_a_truncate`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
