# One unreadable inode made its directory unlistable

J3 was broken. Fixed. Found by a tester of the operator's tools.

**How it showed.** With a medium error on one inode, `readdir` gave EIO, so `ls`, rsync and a pool's refresh failed for
every image there.

**Cause.** Only an inode with wrong bytes got a stand-in name.

**Fix.** An unreadable one gets it too, and a lookup of that name fails. Between two failures to read it, the directory's
own inode must have been read, so that an array which fails every read still fails the listing.

**Test.** `test_an_unreadable_inode_does_not_hide_its_neighbours` gets EIO without the fix.

**Cost.** A few more reads for such an inode.

**Attacks.** Bursts in which every read fails gave no stand-in, in 32 tries. But as the fix first was, six failed reads of one inode gave a sound file a stand-in whose lookup then said ENOENT, and `rsync --delete` removed that file's backup.
The error that passes is [mended](passing-error-deletes-a-backup.md).
