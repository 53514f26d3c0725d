# `status` said "ok" while every file failed

J6 was broken. Fixed. Found by a tester of the operator's tools.

**How it showed.** The root directory's inode, lease or name bucket was wiped. Every path failed with EIO, and both
`status` and `ls` exited with 0.

**Cause.** Their survey left the root out, and read no bucket.

**Fix.** It has the root if that is damaged. It reads each file's attributes and its bucket or locks, and the shared
table if a directory has overflowed. A region belongs to no file, and is left to `check`.

**Test.** `test_status_and_ls_tell_of_a_damaged_directory`, `test_they_tell_of_a_files_damaged_locks_or_attributes` and
`test_they_tell_of_a_damaged_bucket_that_a_large_directory_shares` get 0 from both without the fix.

**Cost.** Two more small reads for each file, and an eighth as much as the file table if a directory is large.

**Attacks.** `status` and `ls` ran 465 times each while two hosts made, renamed, locked and removed files and directories, and set attributes. Neither told of damage.
