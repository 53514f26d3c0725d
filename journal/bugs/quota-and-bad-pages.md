# One bad page lifted every quota, or failed a tenant's writes

**Found by.** An independent test of damage.

**How it showed.** With the root's attributes unreadable, an image took 2,000 MiB under a quota of 100. With a neighbour's inode unreadable, a sound image got `EIO`.

**Cause.** A walk and a count each failed as a whole.

**Fix.** An unreadable mark counts as set. A walk passes over an unreadable record, and a file keeps the quotas that it had. An unreadable file counts as empty.

**Test.** `test_unreadable_attributes_of_the_root_lift_no_quota`, `test_an_unreadable_inode_fails_no_neighbours_write`.

**Cost.** None is known, and none was measured.
