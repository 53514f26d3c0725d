# A deleted template stops the mending of its page (D227)

An independent test of the mending found it. The page went bad with no host mounted, and a neighbour with a good copy gave `EIO`.

**Cause.** An inode with no name was never copied. This one still has blocks, for its clones, so it cannot be called deleted either. A page is written over only if all four inodes are proved.

**Fix.** Such an inode is copied for as long as its file has a map. The first test could never have passed, since its step gave no answer.

**Test.** `test_a_deleted_templates_page_is_mended`.

**Cost.** The writes of those copies.
