# A read error that passed told a backup that a file was gone

A wrong answer, which [an earlier fix](unreadable-inode-hides-its-directory.md) brought in. Fixed. Found by a tester of that fix.

**How it showed.** Six reads of an inode failed, and the next worked. The listing had only the stand-in, whose lookup gave
ENOENT. `rsync -a --delete` said that a file had vanished, and deleted the image's backup.

**Cause.** The lookup of a stand-in failed only for as long as its inode did.

**Fix.** It also gives EIO if that inode can be read and has a name in this directory. That takes no state, so it holds over a restart.

**Test.** `test_a_passing_read_error_does_not_tell_a_backup_that_a_file_is_gone` gets ENOENT without the fix.

**Cost.** No file can be made under the stand-in name of one of its neighbours.

**Attacks.** Real `rsync -a` with `--delete` and with `--delete-after` exits with 23 and keeps the backup, whether the error lasts or passes
between the listing and the lookup. By reading, the cost also covers names that go on after the number, such as `atsfs-damaged-file-5.txt`.
