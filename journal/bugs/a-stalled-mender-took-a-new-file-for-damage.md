# A stalled mender took a new file for damage (D141)

Seed 73649807 found it. A page gave `EIO` for a grace.

**Cause.** The mender read a free lease, and much later the inode of a file that had been made meanwhile.

**Fix.** It reads the lease again, and starts over if that has changed.

**Test.** `a_stalled_mender_takes_no_new_file_for_damage`.

**Cost.** One more read in a mending.
