# A repair took a directory's number back to generation 1

A directory did not keep its children, and later files got its attributes. Fixed. Found by a tester.

**How it showed.** One physical sector was lost, with a directory's lease and inode. Its children were scattered over
`/lost+found`. Later files of that number got its xattrs, or ESTALE.

**Cause.** With both records gone, only a root page gave the generation, and a directory has none.

**Fix.** The children's `parent`, the number's own bucket or lock record, and its xattr records give it too.

**Test.** `test_a_directory_that_loses_lease_and_inode_keeps_its_generation`, for each of the three. Without the fix the
child is elsewhere, or the generation has gone back.

**Cost.** Each plan reads the xattr table once more.

**Attacks.** After 500 random creates and deletes, with attributes and locks, the physical sectors of two leases were
zeroed. In six such volumes no file's data was lost.
