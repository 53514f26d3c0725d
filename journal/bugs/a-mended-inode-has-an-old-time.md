# A mended inode has an old time (W226)

An independent test of the mending found it. A time was set, the host unmounted, and the inode's page went bad. `stat` then gave the time from before.

**Cause.** `Copyist::gist_of` leaves out all times, so setting one makes no new copy.

**Not fixed.** The gist could keep `modified` and its basis where `is_time_set()`. That adds commands, and has not been tried.

**Test.** `test_a_time_that_was_set_outlasts_its_inodes_page`, which is expected to fail.
