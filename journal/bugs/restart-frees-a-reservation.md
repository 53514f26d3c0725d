# A restart frees space that was reserved beyond a file's end

Broken: that a restart only delays calls. Fixed, but not for a crash of the host. Found by the tester of clients and connectors.

**How it showed.** A file with 64 MiB reserved by `FALLOC_FL_KEEP_SIZE` was open at an orderly restart. Its next write
gave that space away, so later ones could get ENOSPC. A crash does the same.

**Cause.** The root is `unclean`, so `Content::scrub` calls `clear_beyond_end` (src/map/content_ranges.cc), which discards
every block past the end.

**Fix.** In a tenure that a restart has adopted, the scrub zeroes those blocks in place: a truncate that the restart cut
short is made again, and frees its own. Still open: after a takeover a reservation cannot be told from what a truncate has
left. That takes a mark in the root page. To keep both after a takeover was tried, and passes 200 seeds, but was not kept: a
truncate that a crash cuts short, and each crashed append, would then hold its blocks for good.

**Test.** `test_a_reservation_outlives_a_restart` and `test_a_reservation_outlives_a_restart_and_a_close`, in
`tests/filesystem/test_ends_of_files.py`, lose the space without the fix. `test_a_reservation_outlives_a_crash` is expected
to fail.

**Cost.** After a restart, such a file waits until the array has zeroed its reservation again.

**Attacks.** A reservation of 20 GiB outlived a restart, two more in a row, a close and a peer's write. The first write after
a restart took 0.3 s. A byte model with reservations and restarts found no old bytes beyond an end.
