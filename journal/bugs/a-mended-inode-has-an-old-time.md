# A mended inode has an old time (W226)

An independent test of the mending found it. A time was set, the host unmounted, and the inode's page went bad. `stat` then gave the time from before.

**Cause.** `Copyist::gist_of` left out all times, so setting one made no new copy.

**Fix.** Times that were set count, and are copied before the call returns. That costs `utimes` two more round trips.

**Test.** `test_a_time_that_was_set_outlasts_its_inodes_page`, and `a_time_that_was_set_outlasts_its_host_and_its_inode`.
