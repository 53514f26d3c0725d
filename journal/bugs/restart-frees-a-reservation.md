# A restart frees space that was reserved beyond a file's end

Broken: that a restart only delays calls. Open. Found by the tester of clients and connectors.

**How it showed.** A file with 64 MiB reserved by `FALLOC_FL_KEEP_SIZE` was open at an orderly restart. Its next write
gave that space away, so later ones could get ENOSPC. A crash does the same.

**Cause.** The root is `unclean`, so `Content::scrub` calls `clear_beyond_end` (src/map/content_ranges.cc), which discards
every block past the end.

**Fix.** None yet. Suggested: have a scrub zero those blocks in place, and discard only after an interrupted truncate.

**Test.** `test_a_reservation_outlives_a_restart`, which is expected to fail.

**Cost.** None.

**Attacks.** None yet.
