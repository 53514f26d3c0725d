# A deleted template stops the mending of its page (D227)

An independent test of the mending found it. The page went bad with no host mounted, and a neighbour with a good copy gave `EIO`.

**Cause.** An inode with no name is never copied. This one still has blocks, for its clones, so it cannot be called deleted either. A page is written over only if all four inodes are proved.

**Not fixed.** The copyist could copy such an inode. That adds commands, and has not been tried.

**Test.** `test_a_deleted_templates_page_is_mended`, which is expected to fail.
