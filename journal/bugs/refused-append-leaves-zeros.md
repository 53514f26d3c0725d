# An append that a thin array refused left zeros

Broken: that an append lands or fails. Fixed. Found by a tester.

**How it showed.** The array had no space for the data. The append got ENOSPC, the file grew by its length, and the next
append landed behind those zeros.

**Cause.** `Content::write_if_it_fits` grew the file whether or not the data had been written.

**Fix.** A write that fails leaves the size alone. What it may have left beyond the end is zeroed in place before a later
request grows the file, and before the lease goes. Growth that is already under way goes on: failing it would give a guest
EIO where ENOSPC would have paused it. Such growth can show a part of the failed write, as a failed overwrite can.

**Test.** `test_an_append_that_a_thin_array_refuses_leaves_no_zeros` and
`test_growth_shows_no_part_of_a_refused_write_and_keeps_a_reservation`, in `tests/filesystem/test_ends_of_files.py`, find the
file too long without the fix.

**Cost.** The next growth locks the whole file and zeroes that range, and fails if the array refuses that too. If the
zeroing fails at the close, the next writer frees whatever lies beyond the end, a reservation included.

**Attacks.** After a refused append of a MiB, with and without a reservation, the daemon was killed or restarted, the host
was taken over, or the file was closed, shrunk or preallocated. In all 12 cases the size stayed, and later growth showed
nothing of that append.
