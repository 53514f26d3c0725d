# A moved file stayed charged to its old directory

**Found by.** An independent test of files and tenants.

**How it showed.** An empty directory was at its quota, by one host's count.

**Cause.** A count added every open file that was assigned there, and an idle one is not assigned again.

**Fix.** It adds only those that have no name.

**Test.** `test_an_idle_file_that_is_moved_out_is_not_charged`.

**Cost.** None is known, and none was measured.
